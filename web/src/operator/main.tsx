import "../common/base.css";
import { render } from "preact";
import { useState } from "preact/hooks";
import { hasErrorCode } from "../common/api";
import { Header } from "../common/header";
import { usePolling } from "../common/use_polling";
import { AlertList, FeedMonitor, PoleDetails } from "./panels";
import { fetchSite, type Site } from "./site";
import { ValleyMap } from "./valley_map";
import "./operator.css";

const TOKEN_KEY = "operator-token";
const REFRESH_INTERVAL_MS = 1000;

function SignIn({ message }: { message?: string }) {
  const submitToken = (event: SubmitEvent) => {
    event.preventDefault();
    signIn(new FormData(event.target as HTMLFormElement).get("token") as string);
  };
  return (
    <>
      <Header />
      <form class="panel sign-in" onSubmit={submitToken}>
        <h2>Valley map</h2>
        <label>
          Operator token
          <input class="text-input" name="token" type="password" pattern="[ -~]+" required />
        </label>
        {message && (
          <p role="alert" class="notice">
            {message}
          </p>
        )}
        <button class="button primary">Sign in</button>
      </form>
    </>
  );
}

function SiteSummary({ site }: { site: Site }) {
  const reports = site.poles.flatMap((pole) => (pole.is_silent ? [] : (pole.report ?? [])));
  const viewerCount = reports.reduce((sum, report) => sum + report.viewer_count, 0);
  return (
    <span class="secondary summary">
      {reports.length} of {site.poles.length} poles reporting · {viewerCount}&nbsp;watching
    </span>
  );
}

function Dashboard({ token }: { token: string }) {
  const { value: site, error } = usePolling(() => fetchSite(token), REFRESH_INTERVAL_MS, []);
  const [chosenId, setChosenId] = useState<string>();
  if (hasErrorCode(error, "unauthorized", "not_found")) return <SignIn message={error.message} />;
  const pole = site?.poles.find(({ id, is_local }) => (chosenId ? id === chosenId : is_local));
  return (
    <>
      <Header>{site && <SiteSummary site={site} />}</Header>
      {error !== undefined && <p class="notice">This pole is out of reach. Reconnecting…</p>}
      {site && (
        <main class="dashboard">
          <ValleyMap site={site} selectedId={pole?.id} onSelect={setChosenId} />
          <AlertList site={site} onSelect={setChosenId} />
          <aside>
            <FeedMonitor shouldAutoplay={site.can_inject_faults} />
            {pole && (
              <PoleDetails pole={pole} faultToken={site.can_inject_faults ? token : undefined} />
            )}
          </aside>
        </main>
      )}
    </>
  );
}

function signIn(token: string): void {
  sessionStorage.setItem(TOKEN_KEY, token);
  render(token ? <Dashboard key={token} token={token.trim()} /> : <SignIn />, document.body);
}

// A link can carry the token in its fragment, which a browser never sends.
const linkedToken = new URLSearchParams(location.hash.slice(1)).get("token");
history.replaceState(null, "", location.pathname);
if (isSecureContext) {
  signIn(linkedToken ?? sessionStorage.getItem(TOKEN_KEY) ?? "");
} else {
  // The gateway serves this page only over TLS or loopback, but a proxy may relay it in plain HTTP.
  render(<p class="notice">The valley map needs HTTPS.</p>, document.body);
}
