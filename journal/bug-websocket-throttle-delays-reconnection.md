# A page took up to 18 s to reconnect after an outage of two minutes

**Cause.** Chromium delays each WebSocket by a random 1 to 5 s times 2^min(pending + failed / (opened + 1), 16) / 65,536, counted over the last two to four minutes
(`services/network/websocket_throttler.cc`). A cancelled attempt counts as failed. The page made about 46 in two minutes and cancelled each after 3 s, so half never left the browser.

**Method.** An idle page on one real pole, whose daemon is killed for 118 to 122 s. Meanwhile its port either refuses connections or drops their SYNs (a listener with a full backlog).
The figures are the seconds from the daemon's start to the socket's `open` event, one for each run, on a loaded host.

| design | Chromium 156, refused | Chromium, dropped | Firefox 153, refused | Firefox, dropped |
| --- | --- | --- | --- | --- |
| before | 1.4, 2.0, 2.1, 15.4 | 1.4, 2.3, 5.4, 10.6 | 3.0, 7.8 | 7.4, 8.6 |
| HTTP probes after ten attempts | 1.2, 1.7, 1.9 | **29.3, 30.0, 34.8** | not measured | not measured |
| probes after an error, overlapping attempts after silence | 0.0, 0.9, 2.0, 2.1 | 0.2, 0.4, 0.6, 0.7 | 1.3, 2.7 | 7.7, 10.1 |

**Wrong guess.** Plain requests are not throttled, so probes alone looked sufficient, and they pass any test that only stops the daemon. With dropped SYNs they were three times worse than the bug.
The likely cause is that an aborted `fetch` leaves its connection attempt in Chromium's pool, so six of them fill the pool and wait in the kernel's SYN backoff.

**Fix.** `PlayerPolicy` sends a probe only after ten attempts, and only if the last one ended with an error, so a silent probe is never followed by another. That keeps the failure count low where the phone
has no network, and so spares its next roam too. In a silence the count must rise, and `SocketOpener` lets each attempt outlive its replacement by the longest delay that Chromium can have drawn.
With few failures that is under a millisecond, so a roam behaves as before. The overlap also covers a busy pole whose late answers make a page cancel many attempts.

**Remains.** Firefox takes 7 to 10 s after dropped SYNs, as before; the cause was not found. For up to four minutes after a silent outage, Chromium can delay a roam by up to 5 s. The simulator has no throttle.

**Tests.** `PlayerPolicyTest.AfterTenConnectionsAFailureLeadsToAProbeAndSilenceToAConnection`, and the last two in `tests/e2e/test_player_buffer.py`.
