# An independent check of continuous backups

It read [the design](../decisions/continuous-backups.md) and its source, and tried it on three crowded cores.

## Found, and fixed

| | how |
| --- | --- |
| A second restore mixed copies from the time that the first had given up with later ones. Shards could come from either side. If that time had an override, the restored cluster never started | reading, then real processes |
| After a change of keys and a clean restart, the run went on from bases under the old key, for ever if little changed. The new key restored nothing, and the metric was well | reading |
| A store that took over a second to answer fell behind for hours and never got a base, however little there was to ship. At a sixth of a second, segments of rows could not grow | reading |
| An erasure was not shipped until its shard had a new base, so after a power cut a restore could bring the document back | reading |
| All nodes wrote a folder's horizon through one temporary file. A torn one stops every restore | reading |
| Sites that each shipped to a folder of their own looked well, though none could restore the cluster. The alert on expiry now fires | reading |

The test of copies from different times failed in every run. Its wait read the node's metric, which is repeated for half a second, and so ended before anything was shipped. It now asks the store.

A wrong guess: that a time which was given up would outrank the cluster since by having had more view changes. A ballot has the time of its process's start, so only an override does that.

## Held

| | |
| --- | --- |
| Half the shards from before their tokens were fetched and spent by the others | exactly the rest of the pool, and of an agent's cap, could be spent. Every site's ledger agreed with the texts |
| A restore in place, beside the old index of words | search, the three orders of the list and a new follower of events showed only the restored time |
| A document with a title, a conflict and a comment, erased after the chosen time | none of their words was in any file |
| Six test processes at once, with no server installed and an empty cache of packages | one installed it, and all passed |
