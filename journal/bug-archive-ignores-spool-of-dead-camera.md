# `export --all` ignored the fetched segments of a dead camera's feed

A model that tested the operator's tools at f03c3d0 found it. The run exited 0 with no file.

**Cause.** A feed with no end stays `active` after all its segments have expired. The archive wrote spools only for `expired` versions, and planned no file for a version with no segments.

**Fix.** Where the nodes have no segment to add, each unfinished file of that range is written from its spool. It has no measurable cost.

**Test.** `fleet/archive_ignores_spool_of_dead_camera`.
