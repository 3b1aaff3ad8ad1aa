# Replayed beacons took a phone from its pole again and again

A model that read the documented limits at 82b5ee6 listed it.

**Cause.** A phone prefers the pole with most viewers, and a recording of a distant, busy pole has valid signatures and rising counters. The phone left it when its requests went unanswered, but came back 10 s later, or went to the next recording.

**Fix.** A source that answers no request of an attachment is doubted. While the phone knows a doubted source, it prefers those that have answered a request or a challenge, and challenges the one that it would otherwise move to.

**Rejected.** A challenge before every attachment: it adds a round trip to every start, and a signature for every arriving phone.

**Wrong guess.** That storing the answer like any beacon is enough. A phone verifies other poles' beacons every 4 s, and by then a later one had replaced it.

**Remains.** A phone tries each recording once if it has no pole that answers. A device that relays a pole's live answers or forges symbols, and drops the rest, acts as a jammer does; only distance bounding detects that.

**Cost.** After such a silence, at most one challenge every 2 s until the pole answers. A phone whose pole answers sends nothing new.

**Test.** `ReplayedBeaconTest`. Without the fix its phones sent 45 and 30 of 240 requests to recordings; with it, at most 1 and 3.
