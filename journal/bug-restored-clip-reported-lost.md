# After a restoration, a crew reported an intact clip as lost

Found by a model that tested the new report of lost segments, which caused it.

**Symptom.** A crew had evicted a clip and moved to other poles. After `withdraw` and `restore`, its status said "9 segments are lost" and was never
safe, while `get` saved the whole clip.

**Cause.** The new obligations named no custodian. The crew asked its three nearest poles, and took their answers for a loss.

**Fix.** `CopyFinder` takes an inventory of all poles before a segment counts as lost, and asks the holders for receipts. It repeats that every 60 s
for lost segments. A holder search for each segment was rejected: 300 lost segments would flood the site for ten minutes. Keeping the released ranges
of evicted segments would say "safe" although poles may have evicted them too.

**Tests.** `DistantCustodiansTest`; `tests/cases/forwarding/restored_clip_reported_lost.py`.

**Cost.** A loss is reported a few seconds later. A publication with lost segments costs one inventory a minute.
