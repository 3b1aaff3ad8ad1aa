# No download saved the description of its version

A model that tested the operator's tools at f03c3d0 found it twice. A repeated `export NAME` replaced its 640x360 file by one of 64x64 once the larger version had expired, and
`export --all` could never write the spool of an expired version. It was a regression of ca2e250.

**Cause.** `save_stream` skipped a stream with no signed packet, to leave out stand-ins. No stream from the control socket has one. The stand-in for the missing description then took another version's picture size.

**Fix.** Every description is saved. A spool that has none gets its picture sizes from a decoded frame of its own segments.

**Why no test failed.** `directory/archive_drops_spooled_expired_version` accepts any status but 0.

**Cost.** One small synced file for each feed or expiring clip of a download.

**Tests.** `fleet/repeated_export_shrinks_expired_version`, which also runs with the descriptions deleted, and `fleet/archive_cannot_write_expired_spool`.
