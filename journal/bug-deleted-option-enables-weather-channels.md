# Deleting `allows_weather_channels` from `wifi.json` turned the option on

A model that tested the operator's tools at f03c3d0 found it. 11 of 30 poles stayed on channels 120 to 128.

**Cause.** A missing key was taken for an earlier version's file, whose plan allowed those channels.

**Fix.** The file has `format_version`, and only one without it is an earlier version's.

**Cost.** None was measured.

**Test.** `tests/cases/fleet/deleted_option_enables_weather_channels.py`.
