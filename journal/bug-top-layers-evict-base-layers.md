# A replay's top layers evicted a feed's base layers

Found by a model that tested overload at 82b5ee6.

**Symptom.** A relay with a cache of 16 MiB served eight base layers of a feed, and then a replay in four layers, each 12 times. It kept none of the base layers.

**Cause.** The rank was requests times a weight for the layer, and a feed's segment counted as an eighth of a request. Any fixed weight loses to enough
requests: nine for a top layer against a feed's base layer, 65 against a clip's.

**Fix.** While manifests and base layers take at most three quarters of the cache, every unpinned enhancement layer goes before any base layer. Above that share the
rank decides, as before. A strict order was rejected: two hours of one feed would fill 256 MiB, and no replay could then be cached in more than one layer.

**Tests.** `EvictionOrderTest`; `tests/cases/overload/replay_top_layers_evict_base_layers.py`.

**Cost.** A cache that has seen enough video keeps only a quarter of its size for enhancement layers.
On long-tail, whose poles have 8 MiB, the picture fell from 1,064 to 1,029 kbit/s and herd swings rose from 10 to 13 in all (seeds 911 to 916). Every session stayed good there and on cache-pressure.

**Limit.** Enhancement layers with a pending request still go last, so a cache that is smaller than the segments in transit loses base layers to them.
