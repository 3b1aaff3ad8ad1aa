# Links on real sockets

**Problem.** The scheduler needs a queue depth, and a UDP socket has no useful one. device-path.md
revises this choice for Wi-Fi.

| option | verdict |
| --- | --- |
| `SIOCOUTQ` | Not built. It counts frames that wait for neighbour discovery or a sleeping phone, so one dead neighbour would block the whole face. |
| nl80211 backlog | Not built. It depends on the driver, and buffered multicast bypasses it. |
| A model of transmission time, slowed by nl80211's retries and busy time where they exist | Chosen. Without statistics it runs within 3% of ns-3's goodput for unicast and for broadcast (`socket_device_test.cpp`). |

**Addresses.** A link address is the low 64 bits of the sender's IPv6 link-local address, so the device
has no neighbour table to cap, and needs no DHCP. Behind NAT the ends of a tunnel see different
addresses, and the handshake binds to them, so both ends use one constant.

**Batching.** One turn of the loop makes one `sendmmsg` call, with segmentation offload for each run of
equal frames. Kernels refuse that for a driver with no checksum offload, so the first refusal turns it
off; the test provokes one with `SO_NO_CHECK`. Across a veth pair an offloaded batch stays one packet,
and nftables would drop it whole, so the loss tests set `gso_max_segs 1`.

**Wrong first design.** A missing interface was a start-up error, and systemd retried. So a dead access
radio also took the pole's backbone and custody away, and an interface that a driver reset had created
again stayed silent. The device now polls its interface every 2 s.
