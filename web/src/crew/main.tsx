import "../common/base.css";
import { render } from "preact";
import { Header } from "../common/header";
import { ReplayDesk } from "./replay_desk";
import { SafetyForm } from "./safety_form";
import { ScreenList } from "./screen_list";
import { useEnrolment } from "./use_enrolment";
import "./crew.css";

function CrewPage() {
  const { enrolment, isSettled, message, signOut } = useEnrolment("crew");
  const device = enrolment?.device;
  const confirmSignOut = () =>
    confirm("Delete this device's credential? It will need a new code.") && signOut();
  return (
    <>
      <Header>
        {device && (
          <span class="device secondary">
            {device.label} at {device.pole}
            <button class="button" onClick={confirmSignOut}>
              Sign out
            </button>
          </span>
        )}
      </Header>
      {message && (
        <p class="notice failure page-notice" role="alert">
          {message}
        </p>
      )}
      {enrolment?.device.scope === "replays" && <ReplayDesk {...enrolment} />}
      {enrolment?.device.scope === "safety" && <SafetyForm {...enrolment} />}
      {enrolment?.device.scope === "director" && (
        <main class="director">
          <ScreenList credential={enrolment.credential} />
          <a class="notice" href="/operator">
            The valley map on this device now lists the screens too.
          </a>
        </main>
      )}
      {isSettled && !enrolment && (
        <main class="message-page">
          <h1>This device is not enrolled</h1>
          <p>Ask the operator for an enrolment code, and scan it with this device's camera.</p>
        </main>
      )}
    </>
  );
}

render(<CrewPage />, document.body);
