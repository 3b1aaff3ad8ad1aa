# A pole that one survey omitted got another channel

A model that tested the operator's tools at 82b5ee6 found it.

**Cause.** Each run replaced all the saved channels.

**Fix.** A saved channel stays while it is in the plan.

**Test.** `tests/cases/fleet/omitted_pole_changes_channel.py`.
