# A long subtitle hid the truncation of a Matroska file

A model that tested publishing at 82b5ee6 found it. Half of a file was published with exit 0.

**Cause.** The end time came from the packets of all tracks.

**Fix.** The file is compared with the size that its Segment element declares. Ignoring subtitles instead would refuse an intact file whose subtitle
outlasts its video.

**Tests.** `tests/cases/publishing/truncated_matroska_with_subtitle.py`; `test_a_subtitle_may_outlast_the_video`.
