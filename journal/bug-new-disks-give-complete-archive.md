# Poles with new disks took the last custodian for a spare

Found by a model that tested custody at c82df68.

**Symptom.** Two of three custodians return with empty disks while the third is off, and a new pole joins. The archive was complete without the clip, and `get` and `withdraw` denied its name.

**Cause.** No node that answers has an old roster, so the third custodian counts as never seen, and up to two such poles were taken for spares.

**No node can decide it.** Once another clip is published, the nodes have the same disks, configuration and messages as a new site with one spare. A marker beside the key would show a new disk only if the key's
own disk survived, and a certificate's age says nothing of when its pole first ran. Neither was built.

**Fix.** The answers that an operator acts on tolerate no unseen pole: archives, joined feeds, the lists of erasures and revocations, and the denials of `withdraw` and `restore`.
The missing input is the operator's: `get` and `export` take `--spare-poles N`. It is an option and not a setting, so it cannot go stale when a spare is deployed.

**Cost.** On a site with a spare that has never run, an archive or a joined feed has status 3 without that option. `withdraw` of a misspelt name takes 30 s and answers `not_ready`, and erasures print a warning.

**`get`, `export` and `cut`** still denied the name. Before they report `not_found`, they now make the archive's check, and answer `not_ready` if it fails. That costs one more inventory and lookup for each
denied name, and on a site with a spare a misspelt name gives `not_ready` unless `--spare-poles` declares it.

**The gateway** answered 404. A coverage check now tells whether any pole was unseen, and the HTTP routes and the page's channel then answer `not_ready`. They do the same for a denial that a neighbour gives
to a pole that is catching up. A viewer cannot declare spares, so on a site with a spare that has never run, a misspelt name gets 503 until that key is revoked. There is no further traffic.
The archive's rule for restarted poles was not taken over: one dead pole after a power cut would end every 404, which `custody/old_revocations_block_answers` forbids.

**Still open.** The node's own answer, which `trace`, phones and the C library get, tolerates two unseen poles, because `--spare-poles` depends on it: `custody/new_disks_make_trace_deny_name` is expected to fail. Every answer of the gateway still tolerates two old disk images.

**Tests.** `custody/new_disks_give_complete_archive`, which failed before; `test_an_archive_is_complete_only_if_the_operator_declares_the_unseen_poles`; `AbsenceTest.ThreeUnseenPolesMayHoldAVersionButTwoSparesCannot`.
`custody/new_disks_make_get_deny_name` fails at 1cc9473, and `custody/new_disks_make_gateway_deny_name` failed before the gateway's fix; `AbsenceTest.AViewerGetsNoDenialWhileAPoleIsUnseen`.
