# Audio that could not be decoded at all was published as silence

A model that tested the clients at 82b5ee6 found it. There was no notice.

**Cause.** Errors before the first frame are ignored, and only the video had to have one.

**Fix.** A clip is refused, and a feed gets a notice.

**Tests.** `tests/cases/publishing/undecodable_audio_is_published_as_silence.py`.
