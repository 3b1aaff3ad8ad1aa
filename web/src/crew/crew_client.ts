import { GatewayError } from "../common/api";
import { decodeBase64, signMessage, type Credential } from "./credential";

/** The pole resets a connection after 30 s. */
const CALL_TIMEOUT_MS = 25_000;

export interface Device {
  label: string;
  scope: "replays" | "safety" | "screen" | "director";
  prefix: string;
  pole: string;
  has_position: boolean;
}

interface CrewMessage<Value> {
  challenge?: string;
  sign?: string;
  error?: { code: string; message: string };
  result: Value;
}

/** Makes one request on a connection of its own. docs/crew.md defines the messages. */
export function callPole<Value>(credential: Credential, action: string, parameters = {}) {
  const socket = new WebSocket(`${location.origin.replace("http", "ws")}/api/crew`);
  let timer: number;
  return new Promise<Value>((resolve, reject) => {
    const rejectAsUnanswered = () =>
      reject(new Error("The pole did not answer. Check the Wi-Fi, and try again."));
    timer = setTimeout(rejectAsUnanswered, CALL_TIMEOUT_MS);
    socket.onclose = rejectAsUnanswered;
    const handleMessage = async ({ challenge, sign, error, result }: CrewMessage<Value>) => {
      if (error) throw new GatewayError(error.code, error.message);
      if (challenge) {
        const time = Math.floor(Date.now() / 1000);
        const request = JSON.stringify({ action, time, ...parameters });
        const message = new TextEncoder().encode(
          `ridgecast crew request\n${challenge}\n${request}`,
        );
        const signature = await signMessage(credential, message);
        socket.send(JSON.stringify({ certificate: credential.certificate, request, signature }));
      } else if (sign) {
        socket.send(
          JSON.stringify({ signature: await signMessage(credential, decodeBase64(sign)) }),
        );
      } else {
        resolve(result);
      }
    };
    socket.onmessage = ({ data }: MessageEvent<string>) =>
      handleMessage(JSON.parse(data) as CrewMessage<Value>).catch(reject);
  }).finally(() => {
    clearTimeout(timer);
    socket.close();
  });
}

/** Returns the message of `error` as a sentence. */
export function formatError(error: unknown): string {
  const text = error instanceof Error ? error.message : String(error);
  return text.charAt(0).toUpperCase() + text.slice(1).replace(/([^.])$/, "$1.");
}
