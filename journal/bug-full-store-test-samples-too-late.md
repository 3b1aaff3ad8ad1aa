# The test of full stores took its one sample too late

**Found by** a model that ran `test_promises.py` on a busy host. `test_full_stores_keep_their_limit_and_custody_moves_on` expects pole 2's store to be over 0.8 full, and once found 0.79.

**Cause.** The test read the store once, after the feed had ended. Sampling every 3 s showed it rise to 0.99, and fall to 0.79 about 40 s into the run, as the clip with a retention of 40 s expired. It fills again only if
a publisher later chooses that pole, which no promise requires. The failed run's logs were not kept, so the equal figure is the evidence that this was its cause.

**Fix.** The test samples the two small stores after each fault too. The peak must be over 0.8, and the limit now applies to every sample.

**Cost.** Two status requests in each pause between faults, whose length is unchanged.
