import { formatBytes } from "../common/format";
import { useObservable } from "../common/observable";
import { isSharing, settings, updateSettings } from "../common/settings";
import { copies, countBytes, deleteCopies, MAX_STORE_BYTES } from "../copies/copy_store";

export function SharingSwitch() {
  const currentSettings = useObservable(settings);
  const isOn = isSharing(currentSettings);
  return (
    <button
      class="switch secondary"
      role="switch"
      aria-checked={isOn}
      disabled={currentSettings.isBatterySaverOn}
      onClick={() => updateSettings({ isSharingAllowed: !isOn })}
    >
      <span>
        Share
        <small>
          {currentSettings.isBatterySaverOn
            ? "Battery saver keeps it off"
            : "Passes video on to people nearby"}
        </small>
      </span>
    </button>
  );
}

export function StorageNote() {
  const byteCount = countBytes(useObservable(copies));
  return (
    <footer class="storage-note">
      <p class="secondary">
        This phone keeps up to {formatBytes(MAX_STORE_BYTES)} of what you watch, to play again with
        no network. While Share is on and this page is open, it passes that video on to people
        nearby. Battery saver turns Share off.
      </p>
      {byteCount > 0 && (
        <button class="button" onClick={() => deleteCopies(() => true)}>
          Delete {formatBytes(byteCount)}
        </button>
      )}
    </footer>
  );
}
