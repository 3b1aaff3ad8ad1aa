// Runs before the page's scripts. It measures playback from the video element's own events, and
// uses nothing that the player reports.
window.recording = {
  startupMs: null,
  stallCount: 0,
  underrunCount: 0,
  stalls: [],
  frameCount: 0,
  heights: [],
  position: 0,
};

let tappedAt = 0;
addEventListener(
  "click",
  () => {
    tappedAt = performance.now();
    window.recording.startupMs = null;
  },
  true,
);

function recordFrames(video) {
  video.requestVideoFrameCallback((now, { height, mediaTime }) => {
    if (!video.isConnected) return;
    const { recording } = window;
    if (video.loadedAt > tappedAt) recording.startupMs ??= now - tappedAt;
    recording.frameCount++;
    recording.position = mediaTime;
    if (recording.heights.at(-1) !== height) recording.heights.push(height);
    recordFrames(video);
  });
}

function getBufferedSeconds({ buffered, currentTime }) {
  for (let index = 0; index < buffered.length; index++) {
    if (buffered.start(index) <= currentTime && currentTime < buffered.end(index))
      return buffered.end(index) - currentTime;
  }
  return 0;
}

new MutationObserver(() => {
  const video = document.querySelector("video");
  if (!video || video.loadedAt) return;
  video.loadedAt = performance.now();
  // A start and a seek also fire `waiting`. Only the order of the events identifies those, because
  // `seeking` and `played` can change between the queueing of an event and its dispatch.
  let hasStarted = false;
  let isSeeking = false;
  video.addEventListener("playing", () => (hasStarted = true));
  video.addEventListener("emptied", () => (hasStarted = isSeeking = false));
  video.addEventListener("seeking", () => (isSeeking = true));
  video.addEventListener("seeked", () => (isSeeking = false));
  video.addEventListener("waiting", () => {
    if (isSeeking || !hasStarted) return;
    window.recording.stallCount++;
    window.recording.stalls.push({
      playedSeconds: video.played.length && video.currentTime - video.played.start(0),
      bufferedSeconds: getBufferedSeconds(video),
      height: video.videoHeight,
    });
    // On a busy host the decoder also stalls, although seconds of video have been delivered.
    if (getBufferedSeconds(video) < 1) window.recording.underrunCount++;
  });
  recordFrames(video);
}).observe(document, { childList: true, subtree: true });
