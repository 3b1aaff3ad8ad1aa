// Runs before the page's scripts. It logs each message of each WebSocket, as `{isSent, byteCount, time}`
// plus the keys of a text message or the `bytes` at the start of a binary one.
window.channelLog = [];
window.sockets = [];

function logMessage(isSent, data) {
  const bytes = typeof data === "string" ? new TextEncoder().encode(data) : new Uint8Array(data);
  const content = typeof data === "string" ? JSON.parse(data) : { bytes: [...bytes.slice(0, 2)] };
  window.channelLog.push({ ...content, isSent, byteCount: bytes.length, time: performance.now() });
}

window.WebSocket = class extends WebSocket {
  constructor(url) {
    super(url);
    window.sockets.push(this);
    this.addEventListener("message", ({ data }) => logMessage(false, data));
  }

  send(data) {
    logMessage(true, data);
    super.send(data);
  }
};
