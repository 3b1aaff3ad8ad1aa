import "../common/base.css";
import { render } from "preact";
import { getChannel } from "../channel/channel";
import { Header } from "../common/header";
import { startSharing } from "../copies/copy_sharing";
import { canDecodeNatively } from "../playback/decoder_probe";
import { Announcements } from "../player/announcements";
import { Player } from "../player/player";
import { Catalog } from "./catalog";
import { SharingSwitch } from "./saved_videos";
import "./attendee.css";

function AttendeePage({ name }: { name?: string }) {
  return (
    <div class={name && "watching"}>
      <Header>
        <SharingSwitch />
      </Header>
      <main>
        {!name && <Announcements />}
        {name ? (
          <Player key={name} name={name} />
        ) : (
          <section class="hero">
            <h1>Every stage, wherever you stand.</h1>
            <p>Tap a stage or a replay to watch. No internet needed.</p>
          </section>
        )}
        <Catalog selectedName={name} />
      </main>
    </div>
  );
}

/** The URL fragment is the NDN name to play. Apps that share a link may append a query to it. */
function renderPage(): void {
  const name = location.hash.startsWith("#/") ? location.hash.slice(1).split("?")[0] : undefined;
  render(<AttendeePage name={name?.replace(/(.)\/$/, "$1")} />, document.body);
}

addEventListener("hashchange", renderPage);
renderPage();
startSharing(getChannel());
// The probe has finished by the time of the first tap.
void canDecodeNatively();
// Browsers install a web app only under HTTPS. A failed registration is repeated at the next visit.
if (isSecureContext) {
  document.head.append(
    Object.assign(document.createElement("link"), {
      rel: "manifest",
      href: "/manifest.webmanifest",
    }),
  );
  // Where the browser denies storage, reading the property throws.
  const registerWorker = async () => await navigator.serviceWorker?.register("/service_worker.js");
  registerWorker().catch(console.warn);
}
