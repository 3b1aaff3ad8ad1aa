# Binding a data directory to its site key

After a theft the site key is replaced, and nothing that the old one signed may have an effect. A wrong certificate, copied by mistake, looks exactly the same to the pole.

| on another site's certificate | why not |
| --- | --- |
| erase the store | one mistake destroys a pole's custody |
| move the data aside and start empty | the old video keeps the disk that `custody_mb` counts on, and a mistake goes unnoticed |
| skip the old records | rosters, the map's layout, obligations and releases each need the same rule |
| **refuse to start** | chosen. The operator is at the pole anyway, to copy the keys |

The key's identifier is in the file `site-id`, not in `store.db`, because the launcher must not open a store whose format a release may have changed.
Without a matching file, the issuers of the stored records and of the fleet order decide. Earlier versions may have left both sites' records in one store. It opens for either site, with that site's records.
Its lists of poles have no issuer, so they are erased and learnt again. A staged release has none either: it stays only if the site's order names it or, in a store that shows no other site, if its number is below the active one.

Two gaps remain. An unbound store with no record and no order of the old site does not show it, so it is adopted with its old roster, and with an old release whose number is below the active one. And software that a thief has sent can write anything in the directory,
so the runbook has the operator move it away whatever the daemon would say.
