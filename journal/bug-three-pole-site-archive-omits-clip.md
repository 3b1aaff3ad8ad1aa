# On a site of three poles, an archive omitted the unseen custodian's clip

A model that tested the store and archives at 2fc4dc8 found it. Two poles returned with empty disks while the third was off. `export --all` exited with 0, and `withdraw` denied the name.

**Cause.** An inventory assumes three poles, and counted the missing one as unreachable, which is tolerated. It should have been unseen, which is not.

**Fix.** The directory's inventory counts every issued pole that no node has seen as unseen. A stream's inventory is unchanged, because there an unreachable pole is the stricter verdict.

**Cost.** An archive has status 3 while the third pole of a site has never run, unless `--spare-poles` declares it.

**Tests.** `custody/three_pole_site_archive_omits_clip`, which fails at 4f23302; `AbsenceTest.TheThirdPoleOfThreeCanBeUnseen`, which was not run without the fix.
`test_a_lone_pole_of_a_larger_survey_does_not_vouch_for_an_archive` expected 3 unseen poles of 6 beside a lone one, which was this miscount; it now expects 5.
