# After `set-time` out of range, the operator's node distrusted valid clips

A model that tested the directory and lifecycle at 82b5ee6 found it. `export --all` there skipped a clip that was `active` on the poles.

**Cause.** The node counted the site time's age from the signing, and ages never fell.

**Fix.** A publisher takes the ages of the latest 16 site times from a pole, even if they are lower. Its other ages still only rise, because it counts
retention with no pole in range.

**Test.** `FeedEndTest.SiteTimeThatWasSetOutOfRangeCountsFromItsArrivalAtThePoles`,
`tests/cases/directory/offline_set_time_makes_video_untrusted_on_operator_node.py`.
