# An independent check of returns, the list's index and imports

It checked [stale returns](../decisions/stale-returns.md), [the list's index](../decisions/list-index.md) and [imports over all nodes](../decisions/folder-import.md#using-every-node), by reading them and on real processes.

## What it found

| | |
| --- | --- |
| **No file of a folder got its title.** | The import named an ETag that no title has, and took the refusal for somebody else's title. An existing test showed it, and had not been run. Mended. |
| **At ten million, a return swamped its donors,** and did not end. | Reminders piled up reads of pages. [Mended](ten-million.md#a-return-that-swamped-its-donors). |
| **A site could keep an old record.** | It needed two sites to make one document at once, 0.3.1 to take a snapshot between the two, and then a missed import. It was found by reading, and shown in a unit test. Births now begin with format 13. |
| **The measured return took no snapshot.** | 20,000 empty documents fit in the logs. The site now misses 80,000 with texts, and the snapshots are counted. Its last step also listed the wrong matter, and so had never passed. |
| **Idle was measured too soon.** | The index of words is written in bursts, so a busy node passed for a quiet one. A step now waits for it. |
| **A restart of the whole cluster could make the index of words anew.** | It did twice, at 100,000 and at a million. The check of the search had found that too, and mended it. |

## What it tried

**Returns** ([`returns_test.go`](../../internal/check/cold/returns_test.go)). A record of all that was acknowledged is held against the returned site: texts, titles, named versions, legal holds, erasures, refilings, and a search of the texts.
The site missed 1,100 or 20 new documents of one shard, and 250 changes, on an old disk, while away or on an empty disk. It was killed up to twice on its way back, beside more work.
With `-upgrade`, each node in turn comes back from 0.3.1 as this build, at first to two donors of 0.3.1. Then one returns on a disk from before format 13.
Four seeds of five or six rounds passed, and four upgrades. Not every round of those needed a snapshot.

The test fails if a snapshot's receiver lists nothing, or if its donor passes over named versions. At first it missed the second, since a site that is away for only seconds needs no snapshot. Its first rounds now use old disks.

**Lists.** After each return, 36 random queries were paged to their ends, in each order, and compared with a scan of that record. Half were by a reader behind a wall and outside a restricted matter. None differed.
The ten kept samples of formats 8 to 12 were upgraded, and given 300 more documents in one shard. Each then had an index, which listed and found that shard's old documents as before.

**Imports.** 1,500 copies of ten real files in 15 folders, with ten bad ones: empty, cut short, noise, damaged, too large, a pipe and looping links.
The run was killed, resumed while its first node was killed, interrupted, and resumed twice at once while a node restarted and another was frozen.
With `--matters`, and the titles mended, each site then had one titled document for each good file, with the text of its other copies. Each bad file was listed with its reason.

## Not tried

Returns after a restore from a backup were only read through. So were sites of several nodes, and a return while the third site is away. The simulator's seeds for returns have old disks, erasures and followers.
