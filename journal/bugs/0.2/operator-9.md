# operator-9: converged sites gave different histories of a range, and paging across them skipped a deletion

Found by an independent check of f9f5be0.

This also covers [operator-10](operator-10.md), [promises-7](promises-7.md), and the part of known-18 about the order of history.

## How it showed
Ann deletes "not " while Bob inserts "ever " after it. The history of the next words had Ann's deletion at one site and not at another, and a list that went on at the other skipped it.

## Cause
Each site indexed the edits in the order in which it had applied them. What an edit did to a range, an entry's `version` and the version for a time all follow from that order.

## Fix
- **One order** (`document/order.go`). An edit comes after all that its site had applied. Of those that may come, the one with the earliest stamp is next, and then the one of the first site. It needs only what every logged edit already has, so old history is read as it is. A version's edits keep their order when others are added.
- **An edit that arrives late** may belong among those that are indexed. So the last 1,024 are merged into a fork of the second text, and each job indexes them again. If it belongs even earlier, the index is taken back to that block, and the text is made again from an image (`history/rewind.go`).
- **A version that lacks such an edit** is not on the index's way. Its entries' versions leave out what it lacks. For a range, the index is used if none of the edits that it lacks has touched the range, and otherwise its own last edits are replayed (`history/detour.go`).

## Tests
`TestARangeHasOneHistoryAtEverySite`, `TestAnEarlierTextIsTheSameAtEverySite` and `TestHistoryIsNewestFirst` on real processes; they failed before the fix.
`TestOneVersionHasOneHistory` holds three sites that heard of edits in different orders against a site that has only the listed version, taking each page from another site. The text's model test now forks.
The simulator, `verify reviews` and the black-box checker compare histories, ranges' histories and the texts at times between sites. The black-box checker used to sort the entries, and to leave out their versions and times.

## Cost
- The index has a new layout, so each site makes it again after the upgrade. A large document's history answers 503 meanwhile, as after a refill.
- A query that follows new edits indexes up to 1,024 again, and copies the second text's tables of lengths. Each segment is decoded once for each site that has edits in it.
- An edit that is over 1,024 edits late, and a range at a version whose missing edits touched it, cost a replay from an image: seconds in a large document. If the latter takes longer than a request may, that query gets 503.
- One run of `bench history` after 150,000 edits, at 1,000 a second, with all three nodes and the load on three busy cores: a clause's page took 144 ms at the median and 484 ms at most, and a range at a recent version 0.2 to 2 s. The old build was not run beside it.

## What is left
[history-new-2](history-new-2.md) and [history-new-3](history-new-3.md).

## Independent check
The order held in 120 random runs of three sites with partitions, jumping clocks, old bases, copies, and restarts and late edits between the jobs of an index: lists, ranges, times, texts and reverts agreed.
The replay for a range kept too much in memory: [history-new-1](history-new-1.md).
On real processes, disks of format 8 whose sites had disagreed gave one complete history after the upgrade, and again after a pause and a crash under load. `bench history` at 2,000 edits a second, after 150,000, gave a clause's page in 149 ms at the median and 299 at most.
The version of `TestAnOldVersionBlocksNoOtherRead` read rightly. It took 43 s on three cores of a busy machine, where a build from before this fix took 27 s. Each was run once, so it is not known whether that is noise.
