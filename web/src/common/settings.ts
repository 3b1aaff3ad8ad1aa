import { Observable } from "./observable";

const STORAGE_KEY = "settings";
const DEFAULT_SETTINGS = {
  isMuted: false,
  isBatterySaverOn: false,
  isSoundOnly: false,
  areCaptionsOn: false,
  isSharingAllowed: true,
  hasWatched: false,
};

type Settings = typeof DEFAULT_SETTINGS;

function loadSettings(): Settings {
  try {
    return { ...DEFAULT_SETTINGS, ...(JSON.parse(localStorage.getItem(STORAGE_KEY)!) as object) };
  } catch {
    return DEFAULT_SETTINGS;
  }
}

/** The viewer's choices. They apply to every video, every tab and later visits. */
export const settings = new Observable(loadSettings());

export function isSharing({ isSharingAllowed, isBatterySaverOn }: Settings): boolean {
  return isSharingAllowed && !isBatterySaverOn;
}

export function updateSettings(changes: Partial<Settings>): void {
  settings.value = { ...settings.value, ...changes };
  try {
    localStorage.setItem(STORAGE_KEY, JSON.stringify(settings.value));
  } catch {
    // Where the browser denies storage, the settings last until the page is closed.
  }
}

addEventListener("storage", () => (settings.value = loadSettings()));
