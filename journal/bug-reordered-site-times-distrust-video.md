# Site times that arrived out of order made valid video `untrusted`

A model that tested the fix in `bug-backward-time-serves-late-video.md` found it; that fix caused it. A pole was cut off between a wrong site time and
its correction. When it returned, up to three of four valid clips became `untrusted` on every pole.

**Cause.** Any setting took the age of the first one that it superseded locally. The returning pole pulled a later forward setting before the
correction, and gave it the age of the wrong time. Ages spread by maximum, so keys expired too early everywhere.

**Fix.** `set-time` names in a correction the record that it undoes, and only that record's age is inherited. A flag would not do: a second correction
can overtake the first. Inheriting only at the first pole would not either, because publishers also relay records. A correction is 8 bytes longer, and
82b5ee6 cannot read it. If no pole that holds the undone record gets the correction before a later setting, nothing is inherited, which keeps more video.

**Test.** `ArrivalTimeTest.SettingThatOvertakesACorrectionKeepsItsOwnAge`, `ArrivalTimeTest.SecondCorrectionTakesNoAgeFromASettingThatTheFirstHasUndone`,
`tests/cases/directory/reordered_site_times_distrust_valid_clips.py`.
