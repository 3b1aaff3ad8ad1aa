# Starting a page at the live edge on a saturated path

**Problem.** A page starts with a segment that was published 3 to 5 s ago. On a pole that does not carry the feed yet, that costs the backbone two or three segments at once. In a burst of arrivals, those old
segments help to collapse it.

**Tried.** On a saturated path, the page skips every uncached segment before the live edge, and the pole fetches no predicted segment. The question was what *saturated* should mean.
Good sessions on arrival-burst, seeds 1 and 2. The second column is with an early version of the forwarder's retry control and branch admission.

| the rule applies | plain forwarder | with admission |
| --- | --- | --- |
| never | 0.34, 0.35 | 0.70, 0.57 |
| always | 0.54, 0.55 | 0.80, 0.76 |
| always, and the page waits for the segment after the edge | 0.59, 0.48 | |
| always, and a late page waits until it is 6 s behind | 0.46, 0.56 | |
| the backbone's busy ratio is above 0.5 | 0.40, 0.38 | |
| its recent busy ratio is above 0.35 | 0.56, 0.40 | |
| either of those, or the neighbours' sum, is above 0.8 | | 0.64, 0.60 |
| base layers take over 0.15 of the channel | 0.34, 0.32 | |
| the backbone has paused enhancement layers | 0.40, 0.38 | |
| the transit time is above 2 s, or the query for the edge took 0.5 s | 0.31, 0.36 | |
| the page has already waited for 1.5 s | | 0.62, 0.58 |

I expected the path's own measurements to be the right trigger. They all rise only after the old segments have been requested, so only the rule without a trigger gains on both seeds.

**Decision: not in the product.** A page that starts at the edge keeps its short buffer for the whole session. With the rule always on, festival-1000 played 1,645, 1,711 and 1,597 kbps
against 1,908, 1,981 and 1,757 (seeds 21 to 23), which is 12% less, at the same 0.999 of good sessions.

**Next.** Make the rule unconditional once a page can play 5% slower until it has reached its target delay. The change is one loop over `get_cached_layer_count()` in `SegmentPusher::on_live_edge()`.
