# A phone that served a group exceeded `sharing_kbps`

A full test run found it: `phone_broadcasts_exceed_sharing_limit.py` measured 269 to 309 kbit/s at a limit of 200, and allowed 300.

**Cause.** A capture of a run with 264 kbit/s showed about 185 of video, 31 of replies to requests, and the rest in other control frames. The pacer counted only video, without headers. It also let
one aggregate pass whole: 45 kB, or 1.8 s at that rate.

**Fix.** The pacer counts headers and every control frame except uploads to the pole, which have their own limit. A batch takes at most 200 ms of the rate. The script's run then had 169 kbit/s.

**Cost.** Less video at a low limit. The count errs on the high side: it charges whole frames, and the phone's requests to its pole. Control frames never wait, so they can exceed a limit of a few tens of kbit/s by themselves.

**Tests.** `SendLimitTest`, whose measure now includes headers. The script now allows 3% over the limit.
