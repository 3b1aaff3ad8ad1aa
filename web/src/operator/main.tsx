import "../common/base.css";
import { render } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { hasErrorCode } from "../common/api";
import { Header } from "../common/header";
import { usePolling } from "../common/use_polling";
import { loadCredential, type Credential } from "../crew/credential";
import { callPole, type Device } from "../crew/crew_client";
import { ScreenList } from "../crew/screen_list";
import { AUDIENCE_METRICS } from "./audience_metrics";
import { AudiencePanel } from "./audience_panel";
import { AlertList, FeedMonitor, PoleDetails } from "./panels";
import { PathPanel, type PathDiagnosis } from "./path_panel";
import { createSiteFetcher, getCurrentReport, isAsleep, markSiteStale, type Site } from "./site";
import { ValleyMap } from "./valley_map";
import "./operator.css";

const TOKEN_KEY = "operator-token";
const REFRESH_INTERVAL_MS = 1000;
const MAX_SITE_AGE_SECONDS = 4;
/** A narrow screen shows one of these panels at a time. */
const TABS = ["Alerts", "Audience", "Details", "Feeds"] as const;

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
  const reports = site.poles.flatMap((pole) => getCurrentReport(pole) ?? []);
  const viewerCount = reports.reduce((sum, report) => sum + report.viewer_count, 0);
  const sleepingCount = site.poles.filter(isAsleep).length;
  return (
    <>
      {reports.length} of {site.poles.length} poles reporting · {viewerCount.toLocaleString("en")}
      &nbsp;watching
      {sleepingCount > 0 && ` · ${sleepingCount}\u00a0asleep`}
      {site.audience.total.session_count > 0 &&
        ` · ${AUDIENCE_METRICS["Good sessions"](site.audience.total).text}\u00a0good`}
    </>
  );
}

/** The operator's token only reads, so this needs a credential from `ridgecast enrol --director`. */
function Screens({ isOffline }: { isOffline: boolean }) {
  const [credential, setCredential] = useState<Credential>();
  useEffect(() => {
    const loadDirector = async () => {
      const stored = await loadCredential("crew");
      if (stored && (await callPole<Device>(stored, "identify")).scope === "director")
        setCredential(stored);
    };
    loadDirector().catch(console.warn);
  }, [isOffline]);
  return credential ? <ScreenList credential={credential} /> : null;
}

/** Returns the seconds since `site` was requested, and renders again as they pass. */
function useSiteAge(site: Site | undefined): number {
  const [, setTickTime] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTickTime(Date.now()), REFRESH_INTERVAL_MS);
    return () => clearInterval(timer);
  }, []);
  return site ? (Date.now() - site.requestedAt) / 1000 : 0;
}

function Dashboard({ token }: { token: string }) {
  const [fetchSite] = useState(() => createSiteFetcher(token));
  const { value, error } = usePolling(fetchSite, REFRESH_INTERVAL_MS, []);
  const [chosenId, setChosenId] = useState<string>();
  const [tab, setTab] = useState<(typeof TABS)[number]>("Alerts");
  const [diagnosis, setDiagnosis] = useState<PathDiagnosis>();
  const ageSeconds = useSiteAge(value);
  // The panels share one scroll position, which would leave a pole's buttons in view without its name.
  const aside = useRef<HTMLElement>(null);
  useLayoutEffect(() => void aside.current?.scrollTo(0, 0), [tab]);
  useLayoutEffect(
    () => void aside.current?.querySelector(".details h2")?.scrollIntoView({ block: "nearest" }),
    [chosenId],
  );
  if (hasErrorCode(error, "unauthorized", "not_found")) return <SignIn message={error.message} />;
  const isOffline = error !== undefined || ageSeconds > MAX_SITE_AGE_SECONDS;
  const site = value && isOffline ? markSiteStale(value, ageSeconds) : value;
  const nodes = site ? [...site.poles, ...site.cameras] : [];
  const node = nodes.find(({ id, is_local }) => (chosenId ? id === chosenId : is_local));
  const showDetails = (id: string) => {
    setChosenId(id);
    setTab("Details");
  };
  return (
    <div class="operator-page">
      <Header>
        <span class="secondary summary">
          {isOffline ? "No connection" : site && <SiteSummary site={site} />}
        </span>
        <button class="button" onClick={() => signIn("")}>
          Sign out
        </button>
      </Header>
      {isOffline && (
        <p role="alert" class="notice">
          This pole is out of reach. {site && `The map is ${Math.round(ageSeconds)} s old. `}
          Reconnecting…
        </p>
      )}
      {site && (
        <main class={`dashboard ${isOffline ? "offline" : ""}`} data-tab={tab}>
          <ValleyMap
            site={site}
            selectedId={node?.id}
            onSelect={showDetails}
            diagnosis={diagnosis}
          />
          <nav class="toolbar tabs">
            {TABS.map((name) => (
              <button class="button" aria-pressed={name === tab} onClick={() => setTab(name)}>
                {name}
                {name === "Alerts" && ` (${site.alerts.length})`}
              </button>
            ))}
          </nav>
          <AlertList
            site={site}
            isOffline={isOffline}
            selectedId={node?.id}
            onSelect={setChosenId}
            token={token}
          />
          <aside ref={aside}>
            <AudiencePanel site={site} />
            {node && (
              <PoleDetails
                pole={node}
                isCamera={site.cameras.includes(node)}
                faultToken={site.can_inject_faults ? token : undefined}
              />
            )}
            {node && site.poles.includes(node) && (
              <PathPanel site={site} pole={node} token={token} onDiagnosis={setDiagnosis} />
            )}
            <Screens isOffline={isOffline} />
            <FeedMonitor shouldAutoplay={site.can_inject_faults} />
          </aside>
        </main>
      )}
    </div>
  );
}

/** An empty `token` signs out. */
function signIn(token: string): void {
  sessionStorage.setItem(TOKEN_KEY, token);
  render(token ? <Dashboard key={token} token={token.trim()} /> : <SignIn />, document.body);
}

/** A link can carry the token in its fragment, which a browser never sends. */
function takeLinkedToken(): string | null {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", location.pathname);
  return token;
}

const linkedToken = takeLinkedToken();
if (isSecureContext) {
  signIn(linkedToken ?? sessionStorage.getItem(TOKEN_KEY) ?? "");
  // A link that is opened in this tab changes only the fragment.
  addEventListener("hashchange", () => {
    const token = takeLinkedToken();
    if (token !== null) signIn(token);
  });
} else {
  // The gateway serves this page only over TLS or loopback, but a proxy may relay it in plain HTTP.
  render(<p class="notice">The valley map needs HTTPS.</p>, document.body);
}
