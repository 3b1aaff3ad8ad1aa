# Phones that asked together counted as latecomers

Found by a model that restored the bound of `FetchTest.AdmissionGrantsAllLayersDespitePollutedRepairSymbols`.

**Symptom.** Of 30 phones that asked for a segment at once, 4 got three of its four layers while repair symbols were polluted.

**Cause.** We expected the polluted repair to exceed what a broadcast's flow pays for, but those requests all had a ceiling of 4. The first requests were at fault. Once a broadcast was planned, any phone with no manifest
counted as having missed its enhancement layers, and was charged for a copy of its own, although none of them had been sent.

**Fix.** Such a phone shares the broadcast's layers until the first enhancement layer has begun.

**Test.** That test failed without the fix, and passes on ten seeds with it.

**Cost.** front-row with nodes kept 1.0 good sessions on seeds 601 to 604. Its picture was 1,256 to 1,295 kbps, against 1,217 to 1,758 in a build that also lacked some unrelated changes.
