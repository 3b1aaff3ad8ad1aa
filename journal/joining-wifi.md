# Provisioning the Wi-Fi

The deployment guide had commands to type on each pole. They did not survive a reboot, their channels (36 and 149) were
indoor-only in GB, and phones got no DNS, no probe answers and a different gateway MAC address at each pole.

## Channels

The first rule was that no two poles within 70 m share an access channel, with the backbone narrowed until that held.
In GB it gave 400 poles a 40 MHz backbone. That was the wrong trade. festival-1000, field profile, seeds 1 to 3,
`good_session_ratio` 1.0 in all:

| backbone | access channels | mean `played_kbps` |
| --- | --- | --- |
| 400 Mbit/s | 12 at 150 Mbit/s (the scenarios' default) | 1,420, 1,500, 1,472 |
| 400 Mbit/s | 4 at 72 Mbit/s (GB, some neighbours share) | 1,210, 1,271, 1,240 |
| 184 Mbit/s | 6 at 72 Mbit/s (GB, first rule) | 762, 828, 848 |

So the backbone stays wide until half of the poles would share. Only this scenario was measured; a site that is limited
by its access radios may prefer `--backbone-width 40`.

The planner and the simulator use one greedy assignment. It depends on the order of the poles. Channels needed for no
sharing, on seven jittered grids of 400:

| order | shuffled rows | by northing | from the centre | from a corner |
| --- | --- | --- | --- | --- |
| channels | 7 to 8 | 5 to 6 | 5 to 6 | 5 |

New poles are sorted from a corner and appended to the saved order, so adding one retunes no other.

## Roaming

- A bridge would give all poles one gateway MAC address, but takes `ap0`'s link-local traffic from the daemon. A macvlan
  interface leaves it alone.
- Poles share no lease database. Each leases from its own tagged range, and a second range over the whole subnet makes
  dnsmasq renew a lease that it never issued.
- Time between completed downloads across a roam, with a pause of 0.25 s after each: 0.35 to 0.36 s. With the link
  shaped to 2 Mbit/s, so that the roam interrupts a transfer: 1.63 to 1.64 s, of which 1 s is the client's timeout. The
  new pole cannot reset a connection on which the phone sends nothing.
- A sign-in portal would open the player by itself, but it needs to know at every pole which phones have seen it, and
  the sign-in window is not the phone's browser. Not built: probes always succeed, and the poster has the link.

## What running the files found

The test boots systemd on the provisioned files, with mac80211_hwsim and GB's rules.

| assumption | result |
| --- | --- |
| A legal channel is usable. | hostapd refused channel 144, which the radio lacks. The planner omits it. |
| `iw dev NAME set rts` works. | It needs `iw phy`. |
| wpa_supplicant handles radar in mesh mode. | It logged no simulated radar event, and the mesh was later down with the process still running. |
| `p2p_disabled=1` fixes that. | The event arrived, and the two poles moved to channels 149 and 52: different ones, and both indoor-only. |

So `wifi.sh` checks each radio every 2 s. It stops a backbone that has left its channel, waits until the kernel frees
that channel, and restarts a radio that has had no channel for 2 minutes. hostapd stayed within its `chanlist`. The radar
trials were manual, through hwsim's `dfs_simulate_radar`; both poles share one kernel there, so both saw each event.

After the 30 minutes both backbones restarted but never peered: one interface still announced its old channel switch.
With the interface deleted and created again at each start, they peered.
