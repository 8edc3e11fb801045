# A backup that says it is current restores

Status: built in 0.5. It amends [continuous backups](continuous-backups.md).

## The problem

An independent check found about twenty faults in continuous backups. In several the age read 2 s and nothing could be restored. They had three roots: records were overwritten, the age counted what had been sent, and a restore knew of no fork but a full restore's.

## Nothing is overwritten

| | |
| --- | --- |
| conditional writes | Not every store has them, and a folder has none |
| compare the stored index with the node's own, and write it again | Another node deletes by the stale one meanwhile |
| **a name for each record, and the last that is listed counts** | Chosen. A late write changes nothing, and an old listing shows an earlier state, by which less has expired |

Deleting each end as soon as the next was written would have kept the loss of the last one noticeable. But a copy of a live store would then often have had no end at all. So the last 30 stay. The loss of the very last now looks like a crash two seconds earlier, and the time that a restore gives is still true.

Release 0.4 reads fixed names, and expires by them. Runs that it cannot see would never expire after a downgrade, and runs that it takes for damaged would have it advise moving them out. So until format 14 is on, the fixed names are written as well. Those writes are never sent twice at once.

A node no longer writes an empty index over a run that it thinks lost. What it wrote into an emptied store is known by its missing beginning, is not used, and expires.

## The age

A node reads the records every 4 s, or up to 20 s in a large cluster, and plans a restore. Its age is that plan's, or its own lag if that is more. So it reads 2 to 8 s where it read 0 to 2 s.
To cap the age only when a look found trouble would have kept the low figure, but it would have claimed times that nobody had seen.
Every 10 s it also lists the pieces that it has written since, and one group of the older ones. A pass over 30 days takes under two hours. Two misses in a row begin a new run, which destroys nothing.

With three nodes that is about 7 more reads and listings a second, and 1.5 more deletions. An index is fetched once.

## One history

Every override, restore and return to old directories begins a timeline in the shard's view. A run reads that from the disk at each cut, with what the fork kept of the logs.

| | |
| --- | --- |
| take all sites from one timeline | Any power cut begins one. If a single site had shipped since, its edits would be dropped for nothing |
| mind only overrides | It misses directories that are copied back |
| **compare what the fork kept with what each copy holds** | Chosen. A fork that gave something up is crossed only if two sites have shipped every part since |

The policy has no timelines, and its copies merge. So a site whose policy was last shipped before an override is left empty, unless both other sites worked until the override.
To do that at every fork would cost a site its audit log after a mere power cut.

For a stale copy, the placement's generation was proposed. It says nothing until the successor has shipped. Closing a stretch whenever its replica is stale would swell the index on a lossy link. So only a stretch's tail says when its copy was last fresh, and it counts up to there.

A run names all of a shard's tombstones again in each timeline. So the last history says what is erased, and no tombstone needs its place in the logs.
One case is left: a restore to before an erasure that was later undone. The document may be alive and on hold, or the fork may have gone back to before it was made. Only replicas could tell, so the command asks.

## The seeded test

`TestABackupThatSaysItIsCurrentRestores` runs real shippers on a model of four nodes, with made-up time, against a store that loses, delays, repeats and hides requests, fills up and is emptied. `-firms 5000` runs more seeds.
It found five faults in the first form of this design:

- One shard had a base after an override, and another only its era. The two were mixed.
- A listing that was cut short made a new run see too little of an old one, which then passed for a rival for good.
- A listing that missed a piece of an expired run left that piece with no end, which passed for damage and stopped every restore.
- A copy on a timeline that had not worked yet hid its site's earlier copy.
- A lost list of erasures stopped every restore, though other copies named all that it had.

## What is left

- A crash or a move still needs a whole base (`backup-holes-1`).
- A drill that ships while its original is down, and that the original never follows, is the very sequence of a real restore. A command to tell them apart would end the backups of everybody who restores by today's manual.
- Runs of release 0.4 name no timeline. An override within them is as unknown as before.
- Directories that are copied back look like a power cut. A site that has shipped nothing since is restored with its later policy.
- Three clocks that are ahead still gain an eighth on expiry.
- A node does not notice an altered piece, nor a piece that a dead node's run has lost. `verify` does.
