# Fleet releases

## Problem

One changed setting or one bug fix took a visit to each of 400 poles, and a new link protocol split the site until the last visit.

## Transfer

The first idea was to publish a package as a clip, and reuse the block transport. It was dropped on paper. A pole that was off during a
change of link protocol has no handshake, route, directory or block request in common with its neighbours, so it needs plain Interests
anyway, and the path that rescues poles would have been the one that is hardly ever used. A clip's base layer also outranks enhancement
layers, enters custody and shows in the catalogue. So there is one path: plain Interests to a neighbour, through a hook in the Interest
plane and the faces' scheduler.

Each chunk has its own ECDSA signature. A manifest would save about 110 of 1,360 bytes and most of the verification, but its format
would be frozen for ever too, and a download could not resume without reading it again. Pacing limits a pole to 500 verifications a
second. Chunks of 8 kB were rejected by arithmetic: at 40% loss with no retries, 5% of six-fragment packets arrive.

Only one airtime share was tried, 5%, because it met the target with a wide margin. All runs use seed 1.

| run | last pole | good sessions | played kbps |
| --- | --- | --- | --- |
| 400 idle poles, 2 MB | 38.5 s | | |
| festival-1000, 660 s, 20 MB | 221 s | 1.0000 | 2275 |
| the same at fab172a, with the airtime controller and its later fixes | 226 s | 1.0000 | 2230 |
| two-fields (150 Mbit/s backbone), 200 s, nothing sent | | 0.9985 | 1497 |
| the same, 5 MB | 158.5 s, in a longer run | 0.9985 | 1451 |

In festival-1000, poles requested 0.9% more chunks than they needed. Chunks took 338 s of airtime, Interests 88 s and advertisements 2.4 s, of
5,006 s on the backbone. Viewers played 3.37 layers on average during the transfer and 3.53 in the next 200 s; there was no run without a
release, so part of that gap may be the usual climb after the start. One Interest for each chunk is the largest avoidable cost, and the
price of plain NDN.

## Trial

With a new link protocol, a trial pole cannot rejoin the old mesh, and if it stayed on the new release it would be a hole in the site. So
trial poles are neighbours, need only one route, and always return to the old release, where they report. That costs a second restart, and
it tests the rollback before 400 poles depend on it. For the switch itself one route is too weak: a release that breaks a bridge leaves two
islands that both have neighbours. Hence half of the former routes.

On six real daemons on virtual Ethernet, a live viewer skipped no segment during a trial and a switch (one run).

## Installation

`dpkg --install` needs root and is not atomic under power loss. Releases are unpacked beside the store instead, and the installed program
executes one of them. It has no supervising process: `alarm()` survives `exec()`, so it ends even a release that hangs in `main`, and
systemd's restarts advance a counter.

- The unit had `RestartPreventExitStatus=2`, under which one release that exits with status 2 would have stopped a pole for good.
- The alarm also survived the `exec()` back to the previous release, and killed that healthy daemon two timeouts after the attempt began.
  All virtual-time tests passed, because their host cleared the watchdog at each restart, and so did the first run under systemd.
  The next run found a pole missing for two seconds. The test host now keeps the watchdog across a
  requested restart, and the systemd test compares process identifiers.
- A release that migrates the store would leave no older release able to start, so the launcher's last choice is the newest one again.
- Any new order first made a pole retry a release from which it had rolled back, so sending the fix would have repeated the outage. Only an
  order to switch does that now.
- A real arm64 package on an amd64 pole was refused, but with a shell's syntax errors as the reason: `execvp()` passes a program that the kernel
  cannot run to `sh`. The pole now compares the package's architecture first.

As of commit 0a7abef, `fleet_bench` on festival-1000 (seed 1) had staged 20 MB on all 400 poles in 226 s (median 182 s), with 1.000 good sessions of 6,349, and the poles'
requests to restart were within 1.0 s.
