import { useEffect, useState } from "preact/hooks";
import { hasErrorCode } from "../common/api";
import { sleep } from "../common/async";
import {
  deleteCredential,
  loadCredential,
  saveCredential,
  takeLinkedCredential,
  type Credential,
  type CredentialSlot,
} from "./credential";
import { callPole, formatError, type Device } from "./crew_client";

const RETRY_DELAY_MS = 2000;

export interface Enrolment {
  credential: Credential;
  device: Device;
}

interface EnrolmentState {
  enrolment?: Enrolment;
  /** False until the stored credential has been checked, or found absent. */
  isSettled?: boolean;
  message?: string;
}

/** Enrols this device from the page's link, or loads its credential. A bad link changes nothing. */
export function useEnrolment(slot: CredentialSlot) {
  const [state, setState] = useState<EnrolmentState>({});
  useEffect(() => {
    const identifyDevice = async (credential: Credential): Promise<Enrolment> => {
      for (;;) {
        try {
          return { credential, device: await callPole<Device>(credential, "identify") };
        } catch (error) {
          if (hasErrorCode(error, "unauthorized", "invalid_input")) throw error;
          setState({ message: formatError(error) });
          await sleep(RETRY_DELAY_MS);
        }
      }
    };
    const enrolDevice = async () => {
      let message: string | undefined;
      const reportError = (error: unknown) => void (message ??= formatError(error));
      const enrolFromLink = async () => {
        const credential = await takeLinkedCredential();
        const linked = credential && (await identifyDevice(credential));
        if (linked && (linked.device.scope === "screen") !== (slot === "screen"))
          throw new Error(`The credential '${linked.device.label}' is for another page.`);
        if (linked) await saveCredential(slot, linked.credential);
        return linked;
      };
      const loadEnrolment = async () => {
        const credential = await loadCredential(slot);
        return credential && (await identifyDevice(credential));
      };
      const enrolment =
        (await enrolFromLink().catch(reportError)) ?? (await loadEnrolment().catch(reportError));
      setState({ enrolment, message, isSettled: true });
    };
    // The gateway serves the page only over TLS or loopback, but a proxy may relay it in plain HTTP.
    if (!isSecureContext) return setState({ isSettled: true, message: "This page needs HTTPS." });
    void enrolDevice();
    // A link that is opened in this tab changes only the fragment.
    addEventListener("hashchange", () => void enrolDevice());
  }, []);
  const signOut = () => void deleteCredential(slot).then(() => setState({ isSettled: true }));
  return { ...state, signOut };
}
