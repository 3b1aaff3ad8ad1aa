import "../common/base.css";
import { render } from "preact";
import { getChannel } from "../channel/channel";
import { Header } from "../common/header";
import { useObservable } from "../common/observable";
import { settings, updateSettings } from "../common/settings";
import { startSharing } from "../copies/copy_sharing";
import { canDecodeNatively } from "../playback/decoder_probe";
import { Announcements } from "../player/announcements";
import { Player } from "../player/player";
import { Catalog } from "./catalog";
import { followLineup, NowAndNext, upcomingLineup } from "./lineup";
import { SharingSwitch } from "./saved_videos";
import "./attendee.css";

/** As with thumbnails, none is downloaded while a video is open. A large one waits for the first video. */
let logo: string | undefined;

function AttendeePage({ name, startPosition }: { name?: string; startPosition?: number }) {
  const lineup = useObservable(upcomingLineup);
  if (!name && (!lineup?.is_logo_large || settings.value.hasWatched)) logo = lineup?.logo;
  return (
    <div class={name && "watching"}>
      <Header title={lineup?.festival} logo={logo}>
        <SharingSwitch />
      </Header>
      <main>
        {!name && <Announcements />}
        {name ? (
          <Player key={`${name} ${startPosition}`} {...{ name, startPosition }}>
            <NowAndNext feed={name} canRewind />
          </Player>
        ) : (
          <section class="hero">
            <h1 dir="auto">{lineup?.festival || "Every stage, wherever you stand."}</h1>
            <p>Tap a stage or a replay to watch. No internet needed.</p>
          </section>
        )}
        <Catalog selectedName={name} />
      </main>
    </div>
  );
}

/** The URL fragment is the NDN name to play, and a query: `t=SECONDS`, or what a sharing app adds. */
function renderPage(): void {
  const name = location.hash.startsWith("#/") ? location.hash.slice(1).split("?")[0] : undefined;
  if (name) updateSettings({ hasWatched: true });
  const time = /[?&]t=(\d{1,7})(&|$)/.exec(location.hash)?.[1];
  render(
    <AttendeePage
      name={name?.replace(/(.)\/$/, "$1")}
      startPosition={time ? Number(time) : undefined}
    />,
    document.body,
  );
}

addEventListener("hashchange", renderPage);
renderPage();
startSharing(getChannel());
followLineup();
upcomingLineup.addListener((lineup) => (document.title = lineup?.festival || "Ridgecast"));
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
