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
| Nine random runs on four or five nodes under load, each with five kills, wipes, stops, pauses, cuts, power cuts or absences of the store, and then the loss of all | every edit up to the time that the command gave, none after `--at`, and ledgers that agreed with the texts. A restore to the latest time lacked 0.2 to 3.6 s |
| `keep` of a minute on SeaweedFS, with an erasure, a crash and a drain under load | `verify` passed every 4 s as pieces expired, and a restore to 55 s earlier was exact |
| 150 MB of text that hardly packs, written to nodes of 512 MB while the store was absent | a node took 312 MB at most. The store caught up in 6 s, new bases after a power cut took 7 s, and restoring all three sites took 2 s |
| A wrong key, site or time, a disk that has a store, and two clusters in one folder | a clear error each, and nothing left behind |

Of five rules taken out of the design, the tests of its law missed three. One changes nothing that is restored. The others, that expiry spares an unfinished base and that a dropped commit makes a hole, now have tests of their own.

## All three sites destroyed

`TestThreeDestroyedSitesAreRestoredFromTheBucketAlone` sends about 400 edits a second, pauses the store, crashes one node, wipes another and drains a third. It then kills and wipes all four, and restores from SeaweedFS alone.
In seven runs the last 0.33, 0.41, 0.50, 0.55, 0.75, 0.75 and 1.08 s were missing, and each site's ledger agreed with the texts. The runs of 0.55 and 1.08 s came before the fixes.
The promise of 10 s holds while two sites' streams have no hole. After a power cut at two sites it holds again only once their new bases are shipped.

Not tried: a provider's own S3, TLS to the store, a store that fills up, and bases of many gigabytes.
