# hostapd's settings differed from what the code assumed

**A full pole answered probe requests.** `no_probe_resp_if_max_sta` compares the station count with `max_num_sta`, which was unset. `provision` now writes `--max-stations`, 512 by default,
and plans with it. Reading the limit from the driver was not done: an option covers every chip. On hwsim, with a limit of 1, the pole that has the phone ignores another radio's
probe request, and its neighbour answers. A phone that scans passively, as it must on a radar channel, still hears the beacons.

**Neighbour reports claimed VHT at 2.4 GHz,** in the BSSID information and the PHY type. They now say HT there.

**The queues were hostapd's defaults,** and not the radio model's. `provision` now writes `kAccessEdca`. The guests read what Linux gives the driver, as AIFSN/CWmin/CWmax:

| | the header | US | GB |
| --- | --- | --- | --- |
| pole, video | 1/7/15 | 1/7/15 | 1/7/15 |
| pole, best effort | 2/15/1023 | 2/15/1023 | **3**/15/1023 |
| pole, background | 6/15/1023 | 6/15/1023 | **7**/15/1023 |
| phone | 2/15/1023 | 2/15/1023 | **3**/15/1023 |

The guess was that hostapd applies the values everywhere. But the regulatory database has ETSI's WMM rule for GB, and lower values are raised to it. A simulated gain from values below that rule does not exist there.
