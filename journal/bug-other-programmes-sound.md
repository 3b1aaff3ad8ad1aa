# One programme's picture was published with another's sound

A model that tested the clients at 1cc9473 saw it, in an MPEG-TS file whose first programme was silent.

**Cause.** The video and the audio track were selected independently.

**Fix.** Audio is dropped, with a notice, if its programmes lack the selected video and have video that is interleaved with it. Video that follows on another PID is not interleaved, so it keeps its sound.

The first audio track is chosen within the video's programme.

**Regression.** The first fix lacked that choice and covered HLS variants too. It could drop the selected sound after the programme's own had been marked as a second language (`second_audio_group_silences_playlist.py`).
It also dropped 2 s of a programme that took over from one that had ended (`ended_programme_silences_successor.py`).

**Cost.** A live feed of such an input waits once for sound that does not come, for up to 6 s.

**Test.** `tests/cases/publishing/other_programmes_sound_is_published.py`, which failed before the fix.
