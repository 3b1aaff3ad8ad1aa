# A page can resume over 8 s behind live

A model that listed the known bugs at 82b5ee6 found it in the docs. It is fixed in part.

**Cause.** A page accepted the first segment after a tap, and still accepts the third late one in a row and any from a backlogged radio.

**Fixed part.** After a tap, a page discards a first segment that was within the limit when its header arrived, and beyond it when its last byte did. The real page reports a new version
with each segment until it accepts one, so only a tap resets the count of discards. Otherwise a slow link would never start.

**Cost.** On a link that needs over 1 to 3 s for a base layer, a start can take up to three transfers. That was not measured.

**Why the rest stays.**

- On a link where every segment takes longer than the limit allows, a page must either play late or never play.
- On a backlogged radio, discards made other pages late, and failed `ALargeAccessPointRecoversFromAnArrivalStorm`.
- A first header that was itself delayed looks timely, since the page has no earlier one to compare it with. The pole resets such a transfer on its access radio.

**Tests.** `LateSegmentTest.AStartingPageDiscardsAtMostTwoSegmentsThatTheirTransferMadeLate` failed without the fix. `LateSegmentTest.AStalledPageNeverResumesBeyondTheDelayLimit` shows the third late segment, and is expected to fail.
