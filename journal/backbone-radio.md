# Running the backbone radio without wpa_supplicant

## The problem

On hwsim, a pole still beaconed 139 s after radar, because `wifi.sh` set a mesh parameter every 2 s and so restarted wpa_supplicant's channel-switch
countdown. Its neighbour followed the announcement to an indoor channel. Separately, a pole that missed a change of the backbone's channel was lost for good.

## Radar

| option | result |
| --- | --- |
| Set the parameter only when it differs | Stops in 5 s, but the neighbour still follows (an earlier trial). |
| Limit wpa_supplicant's choice of channel | I found no setting for it in mesh mode. |
| `iw mesh join` | Refused on a radar channel, because it does not claim to handle radar. |
| Our own nl80211 client, which leaves the mesh and announces nothing | Chosen. The last frame was 15 ms after the radar, in the guest's clock. |

Linux follows a peer's announcement inside the kernel. The only defence is to delete the interface when the switch starts, so `run-mesh` exits and systemd restarts it.

## Finding the mesh

The first design put a plan number into the mesh's name, and had poles follow the highest. It was dropped on paper: three trial poles would have pulled in their
neighbours, two of them could hold each other on a plan that had been rolled back, and one forged beacon would have spread through the site. "No peer" alone
is not enough either, because two neighbours that were both off peer with each other. So the test is whether the daemon reaches half of the site.

On hwsim, before the random delay of up to 15 s was added: a lone pole rejoined 29 s after its rollback, and an island of two 118 s after boot.

## Wrong guesses

- The multicast rate also applies to mesh beacons. They are therefore cheap, but the lower power of a narrow channel needs a lower multicast rate too.
- A plan of another width has another power and threshold, so the two sides could refuse each other. A pole that has scanned gets 6 dB on both.
- Radios stopped at random in the test. Linux ends a mesh or an access point when a netlink socket with its owner's port number closes in any network
  namespace, and the poles' process identifiers were equal. The test now gives each pole its own range.
- A phone that associates resets the radar states of every radio in the shared kernel, so the radar test has no phone.
- When one radio's check ends, Linux aborts the same check on the others. Treating that as radar kept a pole out for 25 s, in step with its neighbour's
  scan, so that neither heard the other. A pole now tries to join after any check, and scans at a random time.
- That abort has no event of its own. A pole that waited for one stayed off the mesh until its 660 s timeout, which failed two of two guests. It now also
  accepts another radio's result for its channel.
- When another radio reported radar, Linux let a running check finish and then freed the channel. `run-mesh` now aborts it.
- Five daemons made the test's guest exceed 540 s, so it has one. Most of that time was QEMU translating the same libraries at new addresses: `norandmaps`
  lowered the guest's CPU time from 301 s to 120 s (one run each, of which the first also waited 150 s longer).
- A scan of 0.6 s seemed certain to hear a beacon that is sent every 512 ms. But Linux listens for only about 110 ms of each 128 ms scan, and the poles' beacons
  were simultaneous, so one scan heard neither of two neighbours. Beacons now come every 307 ms, which puts two into each scan at different phases.

## Stations

With `valid_int=255` and current channels in the candidate list, wpa_supplicant moved in 0.14 s; an earlier trial without them took 2.3 s.
