# A saved card played another version, and a withdrawn copy survived

A model that tested the gateway at 82b5ee6 found it. Up to 11 of 20 taps on a saved feed played the spare camera. A saved clip's card played its
replacement, so the withdrawn copy was never deleted.

**Cause.** A versioned link subscribed with `is_live`, and a clip's card linked to the unversioned name.

**Fix.** All saved cards link to their version. A versioned link is not live, and a saved feed is requested from its stored part.

**Test.** `saved_feed_card_plays_other_version.py`, `withdrawn_copy_survives_republication.py` and `card_tap_keeps_previous_session.py` in
`tests/cases/gateway`.
