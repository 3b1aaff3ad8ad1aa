# Two intermittent failures of the page's tests

Each failed once in three runs of the whole suite, after passing five times alone. Both were then reproduced by repeating them in parallel, with a log of events.

**A new viewer's first segments were not thinned.** The pole learns that a viewer can be thinned from its first segment, but chose whom to thin only every 20 ms. The first segment was therefore always whole,
and the second was if it followed within that time: 6 of 20 runs in Chromium. The first guess, that the test's three cases disturbed each other on their shared pole, was wrong.
The cell now chooses again when a viewer becomes thinnable, and 40 of 40 runs thinned all four segments. `AFullRadioThinsAViewersFirstThinnableSegment` fails without that.

**The video element seemed to start at 0.** In 1 of 196 runs, on starved cores, the page set `currentTime` and called `play()` before `loadedmetadata`. Chromium then reports `played` from 0,
although `currentTime` is 1 at every event. The guess that the element played before the page's seek was wrong, and so was the test: it now reads the position at the first `playing` event.
