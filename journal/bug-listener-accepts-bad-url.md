# A listener with an impossible URL waited for ever

A model that tested the clients at 1cce79a found it. It also saw that a misspelt `passphrase` made an SRT listener admit any sender.

**Cause.** libavformat reports a bad port or option as an I/O error, like a failed sender, and ignores unknown URL parameters.

**Fix.** The port, the SRT parameters and the input options are checked at the start. An SRT failure before the socket listens is a failure to listen.

**Regression.** The first check took a `?` in a `streamid` for a new parameter (`tests/cases/publishing/valid_input_is_refused.py`).

**Test.** `tests/cases/gateway/listener_never_refuses_bad_url.py`.
