# A rewound page froze at the end of a replaced feed while three poles were off

A model that tested the fix of [the false end](bug-cut-off-pole-sends-false-end.md) found it. The camera had lost power, and the page never moved to the spare.

**Cause.** `end` needs a complete inventory, which three silent poles anywhere on the site prevent. The page left a version only after `end`.

**Fix.** The pole still sends no `end` that it cannot prove. If no reachable node stores the next segment and it has a route to the newest version's camera, it sends
`not_ready` and keeps trying. The first fix sent `not_found`, which told other clients that the segment did not exist. The page moves to the newest version once it has been frozen for 3 s. On a pole that is cut off from that camera, it keeps its position.

**Cost.** The page skips whatever only the silent poles store. A client that ignores `not_ready` waits until enough poles return.

**Rejected.** A timeout in the page alone cannot tell this from an outage of its own link. A majority of answering poles does not prove the end.

**Test.** `tests/cases/gateway/rewound_page_freezes_with_three_dead_poles.py` and `tests/gateway/playout/viewer_events_test.cpp`.
