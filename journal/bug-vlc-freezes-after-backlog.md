# VLC froze for the length of a skipped backlog

A model that tested the viewers' fixes found it. After a camera's daemon had been down for 24 s, VLC decoded 4 s and then nothing for 18 s.

**Cause.** A regression from [the fix for late joins](bug-playlist-differs-after-late-join.md), which skips the backlog's numbers and timestamps. VLC waits out such a gap in real time, and the trial of that fix had not included VLC.

**Fix.** A timeline stores contiguous numbers and a count of those skipped. It adds the count for every player but VLC, which it knows by its `User-Agent`. `EXT-X-DISCONTINUITY` is no alternative, since VLC 3 stops at it.

**Cost.** After a skip, poles can give VLC different numbers, as they gave every player before. That needs a change of poles or a pole's restart as well, whereas the freeze needed only a camera's restart.

**Tests.** `tests/cases/gateway/vlc_freezes_after_camera_backlog.py`, which failed before the fix; `TimelineTest.SkipsUnusedNumbersOnlyIfThePlayerCan`. `tests/cases/gateway/vlc_playlist_differs_after_backlog.py` shows the cost, and is expected to fail. [An attempt to remove it](bug-vlc-playlist-differs-after-backlog.md) was undone.
