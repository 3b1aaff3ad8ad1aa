# How PlayerPolicy gets into the page

**Problem.** The page's policy was written twice, and the simulated copy had drifted from the shipped one. One implementation must run in both,
also in a browser with no WebAssembly, and within 60 kB before the first tap.

| option | bytes, gzipped | `onMessage` and `pollAction`, in Node.js | outcome |
| --- | --- | --- | --- |
| C++ as a WebAssembly file | 1,375 | 99 ns | one more request, and no playback without WebAssembly |
| the same, inline as Base64 | 1,829 | not measured | no playback without WebAssembly |
| **C++ through WebAssembly to JavaScript (`wasm2js`)** | 2,120 | 99 ns | chosen |
| TypeScript, with an interpreter in the simulator | not built | | an interpreter's state for each simulated page |
| all decisions on the pole | not built | | only the page can notice that its pole has gone silent |

The times are one run of a million calls on a loaded host. Pacing, layers and skips did move to the pole, which is why the policy is so small.
The price: `src/player` must be freestanding, with no standard library, and the build needs `clang`, `lld` and `binaryen`.

## What real browsers then showed

**The decoder probe read a stale frame.** The WebKitGTK tests failed, yet 15 logged page loads all chose the native decoder. On two cores, 3 of 6 drew
the frame from before the seek, although `seeked` had fired, and fell back to two layers. The probe now redraws until the expected colour arrives:
0 of 14 fell back, and 4 of them needed the second draw.

**A skip to live froze a slow link.** At 800 kbit/s a base segment takes 1.15 s. If the first segment is 6.9 s old, it plays over 8 s behind, and the
pole skips ahead with 0.26 s of buffer left. The first guess, too many layers, was wrong: the logs had one layer throughout.
The skip now starts earlier by the measured transfer time. Taps at that moment froze 2 of 2 times before, and 0 of 3 after; main-stage's main group
(seed 7) went from 0.9873 to 0.9897 good sessions.

**A decode error moved a paused page by 5 s,** in 1 of 24 trials. Reading the sink's status also replaced a failed sink and began a new request. When that read came from
the handler of a segment, the old request's segment became the first of the new one. Only the periodic poll replaces a sink now.

**A frozen tab played its old buffer.** After 25 s under SIGSTOP the page was 32 s behind for over 3 s, because the pole lets a buffer play out before it skips. The page now notices the
gap between two polls and asks for live at once.
