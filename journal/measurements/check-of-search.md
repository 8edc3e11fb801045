# An independent check of search, and of what needs me

It held [search](../decisions/search-across-documents.md) to the contract on real processes, read its source, and measured it. It found no leak, and saw no wrong answer that did not say `partial`.

## What it found

| | the mechanism | now |
| --- | --- | --- |
| after a reboot of two sites, every node threw its whole index away. It was seen only because a measurement had to begin again | that begins a timeline, as a restore does | the bookmark has a **reach**: all that was committed when any entry was written. It is saved before the entry. A timeline that has kept the reach keeps the index |
| erasing in all shards of a million documents had written 6.7 GB after 3.5 minutes, and was not done | a table of the last level holds some ten shards, and was rewritten for each, twice | near shards are compacted together: 93 s, and 1.6 GB |
| a mention in a document that is always being edited took two minutes to need anybody, and all changes waited behind a first indexing | one queue, the oldest first | four ranks: erased, commented or suggested, changed, merely listed |
| a loaded node that was being asked lost 6% | it gave a sixty-fourth of its cores, whatever its work | a twenty-fifth of one core |
| a kill made a node index 20,000 documents again | small changes never fill a memtable | it is flushed once a backlog of 1,000 is worked off |
| the first page asked each second for as long as answers were partial, which in a busy firm is always | | five times, and then every five seconds |
| counting conflicts described each, and could decode a shelved history | | `CountConflicts` |

These were found by reading, and not staged on real processes:

- A replica that is behind the bookmark, as on an old store, could give an older text for a document that waited. No later change would mend that entry. Texts are now taken only once the replica is level.
- An answer could read the backlog before the index was thrown away, and the index after, and so be empty and not partial.
- After a restore from before the upgrade, nothing followed erasures or removed the index. A restore can also erase a document and leave no change. So a restore, or a blank store, now deletes the index.

## What held

`TestNoWholeAnswerIsWrongUnderFaults` has writers add words and mentions, and erase, while every node is asked about them. The faults are kills, handoffs, cuts, a loss of power everywhere, an old store, a blank one, an old index and a damaged one.
In one run, 701 answers during the faults were whole, and all those were right; 486 were partial. No node kept an erased word's hash.
Two restores from one backup, with the index put back, gave the older words. That test fails if every timeline keeps the index, and the test of a reboot fails if none does.
A share, a refiling, a wall and a team's change each left no hit, row or `next` at any node, as soon as no site was `waiting`.

**`partial` can still tell that a node is busy.** With 256 documents waiting in a shard, the rest are unknown, so they may be the caller's. It names nothing.

## What indexing costs edits

One commit with and without its indexer, on a quiet machine of 32 cores: three alternate runs of 25 s. The three loads ran side by side, each on its own cores. Firm is `--scale 0.1 --nodes 1`. Times are ms above the floor.

| | without | with |
| --- | --- | --- |
| Peak: cores | 1.05, 1.04, 1.03 | 1.06, 1.00, 1.01 |
| Peak: p99 | 14.9, 10.4, 11.3 | 10.8, 11.0, 9.6 |
| Firm: cores | 2.67, 2.68, 2.60 | 2.66, 2.69, 2.62 |
| Firm: p99 | 88, 77, 50 | 85, 79, 67 |
| Firm, with "needs me" asked at each node every few seconds: cores | 2.72, 2.69, 2.63 | 2.86, 2.89, 2.83 |
| the same: p99 | 138, 67, 69 | 107, 143, 67 |

The last two rows had a share of 0.19 cores, and cost that much. At today's 0.04 they should cost 1.5%, but were not run again. Firm's p99 varies too much to show or exclude 1 ms. A run of Peak ends before its contract is first indexed again, which happens every two minutes.
Under Firm the index does not keep up, and answers are partial: a node indexed 200 to 250 documents in a run if nobody asked.

## A million documents

`quillmesh-lab cold --only words,start,idle,text,week --requests 200`, with documents of 1 KB and 46 different words, security on and the standard links. Three nodes and the client shared four cores of a crowded machine. Single runs, with each answer checked.

| | p50, ms | p99, ms |
| --- | --- | --- |
| a rare word | 11 | 27 |
| a word that none has | 12 | 21 |
| 20 of a common word; 100 | 16; 30 | 23; 48 |
| 20 in a matter | 13 | 23 |
| 20 of a phrase that a tenth of the candidates have | 75 | 115 |
| needs me, for 200 lawyers with 20 matters each, on a new connection | 32 | 49 |

A phrase of common words that few documents have costs up to 1.5 s a page, since positions are not indexed.
A cursor from before 20,000 of the documents changed gave its 40,000 events at 22,500 and 22,900 a second, just after a restart. Its age does not matter, only what has changed.

| | |
| --- | --- |
| the first indexing, by one node with a share of one core | under 6 minutes, 526 s of CPU, about 600 MB resident of a budget of 8 GB. So ten million take an hour or more; they were not tried |
| the index | 806 MB, beside a store of 918 |
| idle, once indexed: cores | 0.099, 0.107; without the indexer 0.099, 0.117. The indexer was 0.001 in a profile |
| a start after a kill, s | 2.5, 1.5, 1.6; without the indexer 4.7, 1.4 |
| one erasure, with the store's own scrub | out of the index after 13 s; about 8 s of CPU, and 210 MB written |

## What is left

- [Erasures in a very large index](../../docs/known-issues/large-index-erasures.md). Tables that end at shards' bounds would make one erasure cheaper, but need more open files.
- A handoff indexes the shard anew, and under load that takes until the next quiet hour.
