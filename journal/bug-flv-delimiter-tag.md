# An FLV tag with only an H.264 delimiter was taken for damage

A model that tested the clients at 82b5ee6 found it. An intact file gave exit 2.

**Cause.** libavcodec rejects a packet with no slice.

**Fix.** Such a packet is joined to the next.

**Tests.** `tests/cases/publishing/flv_delimiter_tag_is_refused.py`.
