import "../common/base.css";
import qrcodegen from "nayuki-qr-code-generator";
import { render } from "preact";
import { useState } from "preact/hooks";
import { fetchJson } from "../common/api";
import { Header } from "../common/header";
import "./poster.css";

/** In UTF-8, two fields of this many characters always fit a QR code. */
const MAX_TEXT_LENGTH = 300;
const UTF8_ECI = 26;
const QUIET_ZONE_SIZE = 4;
const MAX_SSID_BYTES = 32;
const PASSPHRASE_PATTERN = /^[ -~]{8,63}$/;
const LOOPBACK_HOST_PATTERN = /^((.+\.)?localhost\.?|127\.[\d.]+|0\.0\.0\.0|\[::1?\])$/;

function QrCode({ text, caption, detail }: Record<"text" | "caption" | "detail", string>) {
  const segments = qrcodegen.QrSegment.makeSegments(text);
  // Without the marker, a reader guesses the encoding.
  if (/[^ -~]/.test(text)) segments.unshift(qrcodegen.QrSegment.makeEci(UTF8_ECI));
  const code = qrcodegen.QrCode.encodeSegments(segments, qrcodegen.QrCode.Ecc.MEDIUM);
  const size = code.size + 2 * QUIET_ZONE_SIZE;
  const modules = Array.from({ length: size * size }, (_, index) => {
    const [x, y] = [index % size, Math.floor(index / size)];
    return code.getModule(x - QUIET_ZONE_SIZE, y - QUIET_ZONE_SIZE) ? `M${x} ${y}h1v1h-1z` : "";
  });
  return (
    <figure>
      <svg viewBox={`0 0 ${size} ${size}`} role="img" aria-label={text}>
        <path d={modules.join("")} shape-rendering="crispEdges" />
      </svg>
      <figcaption>
        <h3>{caption}</h3>
        {detail}
      </figcaption>
    </figure>
  );
}

function TextField(props: { label: string; value: string; onInput: (value: string) => void }) {
  return (
    <label class="secondary">
      {props.label}
      <input
        class="text-input"
        maxLength={MAX_TEXT_LENGTH}
        value={props.value}
        onInput={(event) => props.onInput(event.currentTarget.value)}
      />
    </label>
  );
}

/** Returns the text of a QR code that joins a network, which is open if `password` is empty. */
function formatWifiCode(ssid: string, password: string): string {
  const escapeField = (text: string) => text.replace(/[\\;,:"]/g, "\\$&");
  return password
    ? `WIFI:T:WPA;S:${escapeField(ssid)};P:${escapeField(password)};;`
    : `WIFI:T:nopass;S:${escapeField(ssid)};;`;
}

/** Returns the reason why a phone cannot open `url`, if there is one. */
function findUrlProblem(url: string): string | undefined {
  const { hostname } = Object.assign(document.createElement("a"), { href: url });
  if (!/^https?:\/\//i.test(url) || !hostname) {
    return "The address must start with http:// or https:// and a host name.";
  }
  if (LOOPBACK_HOST_PATTERN.test(hostname)) {
    return `${hostname} is a loopback address, which no phone can reach. Enter the address that the poles have on the Wi-Fi network.`;
  }
}

/** Returns the reason why no Wi-Fi network can have `ssid` and `password`, if there is one. */
function findWifiProblem(ssid: string, password: string): string | undefined {
  if (new TextEncoder().encode(ssid).length > MAX_SSID_BYTES)
    return `A Wi-Fi network's name has at most ${MAX_SSID_BYTES} bytes.`;
  if (password && !ssid) return "A Wi-Fi password needs the name of its network.";
  if (password && !PASSPHRASE_PATTERN.test(password))
    return "A Wi-Fi password has 8 to 63 ASCII characters: letters without accents, digits, spaces and punctuation.";
}

type SiteDetails = Partial<Record<"player_url" | "wifi_ssid" | "wifi_password", string | null>>;

function JoiningHints() {
  return (
    <dl>
      <dt>This Wi-Fi has no internet, and joining it can cut off your mobile data.</dt>
      <dd>Messages and other apps may stop working until you leave the network.</dd>
      <dt>Android says “no internet” or “limited connectivity”?</dt>
      <dd>Tap the notice, then “Don’t ask again” and “Yes” or “Connect anyway”.</dd>
      <dt>Your iPhone will say that there is no internet, and ask whether to use mobile data.</dt>
      <dd>Tap “Keep Trying Wi-Fi” or “Use Without Internet”, not “Use Mobile Data”.</dd>
      <dt>The page does not open?</dt>
      <dd>Turn off VPN, Private DNS and mobile data.</dd>
    </dl>
  );
}

function PosterPage({ site }: { site: SiteDetails }) {
  const [url, setUrl] = useState(site.player_url ?? `${location.origin}/`);
  const [ssid, setSsid] = useState(site.wifi_ssid ?? "");
  const [password, setPassword] = useState(site.wifi_password ?? "");
  const wifiProblem = findWifiProblem(ssid, password);
  const problems = [findUrlProblem(url), wifiProblem].filter(Boolean);
  return (
    <>
      <Header>
        <button class="button primary" disabled={wifiProblem !== undefined} onClick={() => print()}>
          Print
        </button>
      </Header>
      <div class="settings">
        <TextField label="Address of the player" value={url} onInput={setUrl} />
        <TextField label="Wi-Fi network (optional)" value={ssid} onInput={setSsid} />
        <TextField label="Wi-Fi password (optional)" value={password} onInput={setPassword} />
      </div>
      {problems.map((problem) => (
        <p class="notice" role="alert">
          {problem}
        </p>
      ))}
      <main class="poster">
        <h1>Watch every stage, live</h1>
        <p>And replay what you missed. No app, and it uses none of your data allowance.</p>
        <div class="codes">
          {ssid && !wifiProblem && (
            <QrCode
              text={formatWifiCode(ssid, password)}
              caption="First, join the Wi-Fi"
              detail={password ? `${ssid}\nPassword: ${password}` : ssid}
            />
          )}
          <QrCode text={url} caption="Scan to watch" detail={url} />
        </div>
        <JoiningHints />
      </main>
    </>
  );
}

void fetchJson<SiteDetails>("/api/site")
  .catch(() => ({}))
  .then((site) => render(<PosterPage site={site} />, document.body));
