# Text was hidden or misleading on a phone

Each has a test in `tests/e2e/test_player_layout.py` or `test_map_layout.py` that failed before.

| fault | cause | fix |
| --- | --- | --- |
| An announcement of 260 bytes hid "withdrawn" and "Tap for sound" | they shared one grid cell | they share a column, in which the announcements give up height |
| More left only the text that a correction had replaced | nothing marked the order | older ones begin with "Earlier:", and the newest one's start stays on top as a button |
| A replaced replay kept its old picture | the canvas belonged to the name, and no thumbnail loads while a video is open | it belongs to the version |
| A camera's icon made pole-12 read "pole-1" | cameras kept a distance from a pole's centre, but its name lies below it | they avoid the box that a name can fill. Any name that would overlap an icon or another name waits for a closer zoom |
| "Kill pole" showed with no name | the panels shared a scroll position | a selection brings the name into view |

**Failed.** Separate grid rows for the announcements and the messages, with the picture spanning them: the flexible row took the picture's whole height, which left 20 pixels for announcements in landscape.

**Cost.** A camera inside a dense grid sits between two poles, and on a phone its own name appears only at the closest zoom.
