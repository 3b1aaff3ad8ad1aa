# With a site prefix of about 170 bytes, poles sent no reports

A model that fixed [the hidden refusal](bug-long-prefix-hides-refusal.md) predicted it. `fleet` failed, and the map showed `no_report` for every other pole.

**Cause.** The name, the key locator and the certificate hold the prefix four times, which filled the datagram whatever the report omitted.

**Fix.** A report shrinks only to 400 bytes, and is then sent in fragments. The Interest's CanBePrefix asks for that: another type of nonce would have made older poles answer in the oldest format.

**Cost.** None with a short prefix. Poles of earlier versions still send no report at such a site.

**Test.** `tests/telemetry/telemetry_service_test.cpp`, `tests/cases/fleet/long_prefix_stops_reports.py`.
