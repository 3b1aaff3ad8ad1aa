# One phone that fetched distant video lowered every viewer's picture

A model listed it among the known bugs at 82b5ee6, unmeasured: repeatedly starting distant clips was thought to cause pauses along the path.

**Symptom.** We simulated a chain of eight poles with a 54 Mbit/s backbone and 16 viewers of a feed at its end. From 45 s to 110 s, one more phone asked
for successive base layers of a clip that no nearby pole had. These are the viewers' mean kbps on one seed; 2,081 without that phone. Nobody stalled.

| the phone's requests | before | demoted to transfers | 2 a second after 24 | 1.5 a second after 12 (kept) |
| --- | --- | --- | --- | --- |
| urgent, 3.3 a second | 2,044 | 2,046 | 1,846 | 1,995 |
| urgent, 10 a second | 685 | 753 | 1,392 | 1,710 |
| urgent, 50 a second | 732 | 633 | 1,247 | 1,553 |
| downloads, 50 a second | 941 | | 2,016 | 2,050 |
| broadcast, each with a peer query, 50 a second | 1,086 | 860 | 1,289 | 2,116 |

On the default backbone, viewers lost nothing even before the fix.

**Cause.** A phone's segment quota applied only to the access radio. Its pole still fetched every segment, and base layers are not paced on the
backbone. We first blamed urgency and its pauses, but demoting the requests gained nothing: the airtime was the harm. The peer queries were not.

**Fix.** While viewers are nearby, a pole starts fetches that only one phone needs at that quota's rate (`PhoneFetchLimiter`). The rest stay pending.

**Tests.** `PhoneFetchLimiterTest`.

**Cost.** Beside viewers, a phone node downloads video that its pole lacks at three times real time at most.

**What remains.** Urgent requests within the quota still cost picture, as three viewers who keep seeking would. The limit is for each
[identity](bug-forged-symbols-divert-requests.md#what-remains-one-device-that-poses-as-many-phones), and a pole's own clients have [another](bug-greedy-http-client-freezes-viewers.md).
