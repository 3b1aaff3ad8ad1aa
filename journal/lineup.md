# The line-up is a document that pages fetch, a few sets at a time

| question | choice | why |
| --- | --- | --- |
| one record for each set, or one document | one document in parts | an import is atomic, and a correction leaves no stale set. A partial document never replaces a complete one |
| in the catalogue's message, or fetched | fetched, by a tag in that message | the catalogue is sent again to every page with each new replay. A site with no line-up sends no further byte, so the simulated traffic holds |
| who decides what is "now" | the phone | a pole's clock may be arbitrarily wrong, and a phone's rarely is |
| a set's place in a recording | the version's `published_at`, less one segment | it needs no new record and works for stored video, but trusts the camera's clock |
| a lazy bundle for the page's code | not built | the entry script is inlined, so a lazy chunk could not import Preact from it, and a site with a line-up needs the code at once anyway |

The attendee's page, gzipped: 30,487 bytes before, 30,943 with the offer's prompt, and 32,255 with the line-up (5.8% more in all).

53 variants of `examples/lineup.csv`, as spreadsheets and people save it, gave 45 equal results, 5 refusals that name the cause (an empty file or column, a missing column, no rows, a NUL), and 3 results
that differ as their text does. A set after midnight under the festival day's date is the one case that the file cannot settle; the order of its rows decides, with a warning.

## Cells with two meanings

A tester found four silent misreadings. `9:30` with no am or pm was always the morning, `0.25` was always 00:25, stages "1.1" and "11" were merged, and a row that began with "# " was skipped.
Times are now resolved from the notations of the whole file, as the order of day and month already was, and are refused if the file does not decide. Guessing that festivals play in the evening would
have been wrong for a morning programme. The cost: a file whose times are all from 10:00 to 12:59 needs am and pm.
