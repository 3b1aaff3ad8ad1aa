// Runs before the page's scripts. It measures playback from the video element's own events, and
// uses nothing that the player reports.
window.recording = {
  startupMs: null,
  stallCount: 0,
  underrunCount: 0,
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
  video.addEventListener("waiting", () => {
    if (video.seeking || video.played.length === 0) return;
    window.recording.stallCount++;
    // On a busy host the decoder also stalls, although seconds of video have been delivered.
    if (getBufferedSeconds(video) < 1) window.recording.underrunCount++;
  });
  recordFrames(video);
}).observe(document, { childList: true, subtree: true });
