# Continuous backups: one stream of commits for each node, with bases among them

Status: built in 0.4, and [amended in 0.5](backups-that-restore.md). The copies that are [taken by hand](backups.md) stay.

## The problem

A backup was a whole copy, taken by hand with an administrator's rights. It ran at 66 MB/s, so ten million contracts would take two hours, and all since the last one would be lost.
It held one frozen view of the store throughout, which keeps erased text on the disk, so an erasure broke it off after 210 s.
A prototype had shown that any first part of a store's commits is an old copy of its disk, which the protocol already takes. It had no bound on its memory, no encryption, and did not notice its hole after a crash.

## What is shipped

Only the chosen options were built. The others lost by reasoning.

| | |
| --- | --- |
| each shard's log entries, from one site | A third of the bytes. But a base would be a checkpoint with its chunks, the policy and the audit log would each need their own, and every new table would need code here. A restore would have to decide which entries count |
| Pebble's tables and write-ahead logs | Compactions rewrite cold data, so the work would go by the documents. The files hold deleted values |
| **the batches of `Store.Commit`, from all three sites** | Chosen. It knows a key only by its shard's prefix, so a new table is backed up with no change. The restore is the one that the model and the simulator already check. One site's hole is covered by the other two |

| | |
| --- | --- |
| a stream for each shard, as was planned | 192 objects every 2 s, or eight million requests a day |
| **a stream for each node, and a base for each shard** | Chosen. Six requests every 2 s. A shard that moves ends in one node's stream and begins in another's. The price: all shards share the pieces, so all are renewed before any expires |

## A base needs no frozen view

A segment is the commits since the last cut, and then up to 8 MB of rows as they are at this cut: "delete this range, and set these keys".
A replay that starts at a base's first rows makes nonsense of the ranges that have not come yet, and each range's rows then wipe that out. After the last, the shard is exact.
So a view is open for some milliseconds, an erasure breaks nothing off, and the replay has no second case. The view is taken under the lock that orders commits, since an `Append` must not be made twice.

A segment waits until its last commit is synced. Otherwise the store could have an entry that a crash then undid, and a resumed replica could log another in its place.

## Holes

A process never trusts an earlier one's stream. It begins a **run** of its own, with new bases, so a hole after a crash cannot be missed.
The exception is a clean stop, whose last commit says which segment had everything. That counts only if it is still the disk's last commit, and the store's run still ends there. So an upgrade ships no base, and an old copy of the disk cannot go on with the run.

Within a run, a batch that does not fit in memory makes a hole in the shards that it touches, and in no other. So does the deletion of a whole shard, which is how a move, a refill and damage all show.
A shard that has installed a snapshot and lacks texts has no hole. Its commits go on, and only the times at which it was not a full copy cannot be restored.

| | |
| --- | --- |
| spool the stream in the store, in the same batch | No hole after a crash, and a long outage costs no base. But each edit is written twice, the spool competes for the disk, and erasures must reach it |
| fold commits into new bases, away from the cluster | It needs the secret key on a machine that always runs |
| cut bases at hashes of their content, and ship only new pieces | A crash would cost a read of the disk and few bytes. But pieces would need counts of their users, and an erasure a search for those that hold it. **This is the next step,** if crashes of large nodes prove dear |

## Telling damage from an end

age notices a change or a cut. Each piece has its own name inside, and each segment the hashes of its pieces and of the segment before.
The loss of the last pieces would look like an earlier crash, so a small record of the end is written after each segment. That doubles the requests.
The index and the end are plain, since nodes must tell what has expired and have no secret key. A replay checks what they claim against the encrypted headers.

## Erasures and expiry

Tombstones are picked out of the commits, and get pieces of their own. So a restore to last week reads the names that were erased since, and not the week.
Every base names its tombstones again, which covers an erasure in a hole, and lets the old lists expire. The restore applies them with `EraseStopped`, and scrubs before it ends.

Renewing every week would ship ten million unchanged documents every week. So a run renews when its commits outweigh its bases twice, or when it is **tainted** and a quarter of the retention has passed.
The first plan tainted a run only at an erasure. But a shard that has moved away leaves its words in this run, and its later erasures go to another. So to stop following a shard taints too.
A copy that lingers without being full is dropped after an eighth of the retention. Hence the bound of 1 + 1/4 + 1/8.

A site that is lost for good never renews. Its last copy expires once the other two have passed it, since a restore allows one blank site. The first form of that rule asked whether they covered the horizon, which can stop being true after the pieces are deleted. It now asks only what can never be undone.
The horizon is counted back from a time that two sites have shipped. So nothing expires while backups fail.

A key for each document, destroyed at its erasure, would reach the old pieces at once. But the stream would have to know which bytes are whose, and the keys would need a backup of their own.

## A second restore

The store still has the time that a restore gave up. So each run names the last restore that its node's policy knew of, and a plan takes one branch.
A branch counts once it has a copy of every part. Earlier copies are used only while fewer than two sites have shipped it whole, and then lose to it shard by shard.
To take a branch only once two sites had it was simpler, but would have thrown away what one site had shipped since a disaster.

## Drills (`backup-drill-1`)

The first rule took the branch that reached furthest, and every run's erasures. A drill that outlasted a disaster won, and its erasures counted even when it lost.
A cluster is stopped before it is restored. So two branches are **side by side** if the earlier shipped once the later one's disks were made, and then a person must choose.

| | |
| --- | --- |
| of two side by side, take the earlier | Wrong after a real restore beside sites that nobody could stop, which looks just the same |
| compare the times of their shipments | It misses a drill that waited for its original to fall silent, as restored disks do |
| mark a drill with a flag | Whoever forgets to take out `[backup]` forgets that too |
| **the date in the restore's ID, and what each run saw of the others as it began** | Chosen. The first finds a drill that waited, and works on stores of earlier builds. The second needs no clock, and also finds directories that were copied by hand |

The question is asked whatever `--at` is, since later erasures are replayed. If the later branch is chosen, the earlier is its past up to the restore, and no further.
The choice goes onto the restored disks, and from there into their runs. To write it to the store would let a drill's restore decide for everybody. For the same reason a branch's choice counts only while that branch has no rival.
A site that ran through a restore, and then heard of it, says so in its next run, and is no rival. A branch that began while two sites of another went on expires nothing, and its alert fires.

The test of a second restore still demands that the original be taken unasked, and one segment later a refusal.

At first any shipment made a branch a rival. So a site that was cut off, and still reached the store, had every restore and every daily `verify` refuse for as long as its runs were kept.
To ask for two sites would miss a real cluster of which only one can ship. So a run's end says where its node last heard another site, and it is a rival only up to there: alone, it commits nothing.

### A copy by hand at one site (`backup-twin-1`)

Two runs of one node side by side, at only one site, were taken for a replaced process. A drill's erasures then counted, and its copy could win.

| | |
| --- | --- |
| refuse, as at two sites | Runs of 5579637ab do not say when they were alone, so a replaced process would make every restore refuse |
| believe both runs up to the split | The drill may have begun first, while its original restarted, and its next run may have nothing beside it |
| **take no shard and no erasure from that site** | Chosen, and needs no clock. The site fetches its shards. A person is asked only if the restore would reach over 10 s further with it, or if no other site names one of its erasures |

### What cannot be known

- Disks that are restored after the cluster has stopped working, and then ship, are exactly what a real restore makes. Only the operator's purpose differs.
- Directories that are copied by hand, and run while the originals do not, are exactly what putting old directories back makes. Their erasures must then count. So must those of a copy whose original was cut off for all that time, which is how a replaced process looks.
- A clock that is wrong throughout a run leaves the same pieces as a right one at another time.

## Clocks that were ahead (`backup-clock-1`)

Dates never go back within a run, so one wrong date stuck. Now a clock that is set back by over 10 s ends the run, and the age goes by running time.
That alone would leave a run whose dates outrank all that follows. So the next run of its site writes `misdated` beside it, with the last date before its clock leapt.

| | |
| --- | --- |
| void what is dated ahead | Three machines that boot in 1970 would void every backup |
| **only lower what the run is said to reach** | Chosen. Its commits are still replayed if nothing is newer. It expires by the new date only if it is ahead by more than `keep`, and that date is not before the horizon |
| count the horizon back from all three clocks | Nothing would expire once a site is lost |
| **move the horizon no faster than a process runs** | Chosen. Any number of clocks may leap. After a stop of the whole cluster it catches up at an eighth, as far as all three clocks allow |

## One document

Only three replicas can tell which entries of three copies count. So the command restores one shard for each site, and runs a private cluster on them, in which the other 63 are founded empty. It then reads the document as any client does.
It writes files, and does not put history back into the running cluster, whose history is made only of its own logs' entries.

## Figures

Peak for 25 s on a quiet machine of 32 cores, with SeaweedFS beside it, three runs each way in turn, before the fixes of the check below. The server took few writes in its first 15 s, so the first bases and the backlog were shipped within the measured time.

| | without | with |
| --- | --- | --- |
| p99 of an acknowledgement above the floor, ms | 5.71, 5.85, 5.99 | 6.05, 6.43, 6.70 |
| p99.9 | 8.0 to 9.7 | 9.4 to 11.1 |
| p99 at a watcher | 9.64 to 9.80 | 9.73 to 9.95 |
| the busiest node's cores | 1.05 to 1.07 | 1.03 to 1.09 |

So p99 moves by 0.6 ms, and by 1.0 from the best run to the worst. The store took 66 MB for 60,000 edits, with three bases: under 370 bytes an edit at each site.
[An independent check](../measurements/check-of-continuous-backups.md) has the losses of all sites, and the six faults that it mended.

## What is left

- One erasure renews every base of every node that has the shard. A firm that erases weekly ships a whole copy every 7.5 days.
- After a crash a node ships all its shards again. While two sites do so, recent edits are in the backup at one site only.
- One document needs all the commits of its node since the base, though only its own shard's rows.
- Pieces are not signed, so whoever has the public key and can write to the store can forge a run.
- A site with twins keeps its own records, the policy among them, from before the second run began. If the drill was the first to run, they may be the drill's.
- After a clock is set back, nobody knows which of its dates was right, so `--at` within that step can give a later state at that site. A clean stop passes for a leap, so the time that a restore says it has reached can be far too modest.
- A run that is dated ahead is believed until some node of its site begins another. Three clocks that are ahead can expire backups early by an eighth of the time for which they are wrong.
- An erasure that an override undid is still applied by a later restore, even if the document has since been put on hold.
- Later revocations, walls and holds are in the store, but a restore to an earlier time does not replay them. The cluster closes, as before.
