# The plane for plain Interests

Problem: stock clients send one Interest for each chunk, which is the cost that block requests remove.

## Video

Forwarding those Interests across the mesh would give stock clients the `ndn` baseline's airtime and loss
recovery. Instead the first node turns all Interests for a layer into one block request, and holds the
segment for 4 s. Only stock producers' packets cross the mesh as plain Interests.

## Stock producers

A route is a signed record, and the daemon does not have the producer's key.

| option | outcome |
| --- | --- |
| A pole signs the record after it has checked the registration command. | Rejected: any pole's key could then supersede any stream's name. |
| A publisher's node signs with its own key. | Kept. It needs a certified command, or any local user could announce names. |
| `ridgecast announce` signs once with the producer's key. | Kept, for producers that attach to a pole. |

## Cost

`bench/forwarding/run --cases interests memory`, on a loaded 32-core host; one run before, two after.

| version | hits per CPU-second | misses per CPU-second | bytes for each pending Interest |
| --- | --- | --- | --- |
| first | 295,000 | 139,000 | 780 |
| second | 610,000-788,000 | 197,000-255,000 | 348 |
| NFD 24.07, beside the second | 26,000-32,000 | 18,000 | 3,152 |

The second version made these changes together; they were not timed separately.

- A hit compares name bytes instead of decoding the Data packet, and copies neither the Interest nor its name.
- An entry stores its name once, and the rest of the Interest only if it has parameters.
- One scan of the table replaces a timer in each entry.

348 bytes missed the goal of 256. About 110 of them were the operation that waited for the segment.
One entry for each layer, with a bitmap of chunks, has no room for each Interest's nonce and PitToken.
Instead the entries of a layer share one lookup, which finds them by name prefix when it ends: 237 bytes.

## Found with real peers

- NFD drops fragments on a TCP face. An 8,000-byte packet never arrived until the tunnel had `mtu = 8800`.
- ndnget of 3 MB from ndnserve over three loopback hops retransmitted 33 and 64 of 375 packets in two runs.
  A face counted an 8 kB packet as one frame, so its six pieces overran the driver's queue. Counting the
  pieces took the retransmissions from 99 to 0.
