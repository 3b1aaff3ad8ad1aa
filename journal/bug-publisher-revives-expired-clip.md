# A clip that expired before its hand-over became `active` again on its publisher

**Found by** a model that tested cc6dbaf. The fixes in `bug-publisher-expires-before-poles.md` and `bug-expired-clip-listed-after-hand-over.md` conflicted.

**Cause.** The publisher lowered the record's age to the poles', but compared its own calendar ages to decide whether the clip's end had arrived together with the record.

**Fix.** A publisher compares the ages that it takes from the poles.

**Remains.** By reading, if all poles count under 3 s between a clip's arrival and that of its end, because they were off, the publisher alone lists it as expired.

**Test.** `tests/cases/directory/publisher_revives_expired_clip.py`.
