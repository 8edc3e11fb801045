# Logs, snapshots and the horizon

Status: partly replaced: snapshots that held the texts, by [chunks](chunks.md).

## Push once, fetch what is missing

An entry is pushed once, to the sites that are heard. There is no per-peer cursor, window or retransmission. Every status says what its sender holds, and a replica that still lacks
something 150 ms after hearing of it fetches it from the nearest site that has it. That one path repairs loss, relays around a broken link, and catches up after an absence.
Entries that come early wait in an inbox, so while a snapshot is in transit the live stream piles up behind it, and the install splices onto it with no further round trip.

## One record for each write

The log on disk is a record for each batch, not a row for each entry: "cut the logs to here, and add these". Adopting an epoch is the same record with a real cut,
so atomic replacement (rule 8) needed no code of its own.

## A snapshot is a checkpoint

A donor answers by taking a checkpoint and sending its rows, less the documents that the receiver's own checkpoint already has, plus the log's tail.
The receiver writes them in one batch and then loads from its disk, with the code that a restart uses. So there is one format and one loader, and nothing can be installed in part.
"Tail or snapshot, by cost" is decided by the donor's memory: it keeps about 1 MB of each log for a site that has just gone, and more for one that it hears.

## Wrong guess: an applied entry can be thrown away

We trimmed the log up to what was applied. The simulator soon had two replicas stuck for ever (seeds 57 and 87 at the time): B had applied B:57 and not C:39, C the reverse,
both had checkpointed, and the site that had witnessed both was wiped. Neither could send a tail, and neither's snapshot included the other's state. Nothing was lost, but it could not be merged.
A single log never has this problem, since its states are totally ordered.

The fix is to drop only **stable** entries: those that every member of the roster has since declared, in its own log, to have seen. Then any replica that has something
we lack has also applied everything that we dropped. So of any two replicas, one can always send the other a tail or a snapshot. A quiet site logs an empty entry now and then to keep stability moving.

Two smaller finds came from the same runs. After all three restart, the committed vector on disk need not be causally closed, so what an entry has seen now counts as committed (seed 487).
And deleting log records by their length *after* a later cut left a hole before the cut (seed 5757).

## Receipts: the ledger and the IDs are one stream

Each applied edit leaves a receipt: ID, content hash, charge. It stays in memory until it is stable, because until then a duplicate copy may still arrive and change which one pays.
After that it is final and identical at every site, so it is filed in chunks, indexed by day (the ledger) and by writer (the IDs), and backfill is just "send me the chunks after this entry".

The design remembers counted IDs as ranges and their contents separately, for a while. We keep five bytes an ID, for ever, in rows of 256 numbers. That costs more disk than ranges
but about as much as the ledger row beside it, and there is no expiry, no second structure and no gap list to grow. The common edit never reads it: a document knows each writer's highest number.
The cost: ledgers are never deleted, and during a backfill an ID that is not its writer's newest waits, or gets 503.

## The horizon

Each site marks its version about once a second, and promises a mark in its log when the *next* mark is two minutes and 250,000 edits old; the extra step is slack for other sites' versions.
A site admits only bases above *all* promises that it has applied, so a returning site inherits the horizon with no special case. Ages are counted on the monotonic clock only,
so a document that is out of memory does not age: it keeps at most 250,000 edits of window until it is used again.

## Wrong guess: fetching is enough for a slow site

With one site's links slowed by a second, the other two went stale (1,358 stale reads in one six-minute round of an independent check). Each one's entries had seen the slow site's, which the other had to wait for or fetch,
a round trip each time. Now a site says whose entries reach it late, and its partner relays those as they come. The same seed then had 4 stale reads, though other fixes landed in between.

## The full-size catch-up, on separate machines

Three 8-core machines and one for the load, MTU 1500, the standard links, security off, Peak running throughout: `quillmesh bench catch-up --site ...`, with Northmoor 3,600,000 edits behind or a little more.
The time runs from the heal, or from before the process was started, until the load machine **has read the whole text** from Northmoor, not stale. That text is then compared with another site's.
Ageing took over five minutes, by when the others retire an absent site. Each row is one run, all full-size runs are here, and all passed their checks.
The machines' hosts were shared, and their traffic goes through tunnels on their own cores.

| build | Northmoor returns | identical and not stale in, s (3) | the others' p99 meanwhile, ms above the floor (25) | and just before |
| --- | --- | --- | --- | --- |
| `9782ed1` | by a heal | **4.2** | not measured apart | 10.6 |
| `2c6ca93` | by a heal | 2.7 | **52** | 32: the load machine lost half its time to its host |
| `51c6003` | on its stale disk | 2.85 | 6.7 | 5.8 |
| `7622479` | on an empty disk | 2.1 | 11.7 | 10.7 |
| `ef4cf81` | by a heal | 2.1 | 14.0 | 8.3 |
| `ef4cf81` | then, on a copy of its disk from before that heal | 2.1 | 21.3 | 14.5 |

**The miss was not the snapshot.** We suspected slow start, and logged each step of a shorter absence, which costs the same. From the heal: links up at 0.4 s, the snapshot asked for at 0.55, sent at 0.8,
whole at 1.35, decoded at 1.6, and met and fresh at 1.9. Then the read took 1.8 s. The site's 50 watchers all needed the whole text at that moment, 165 MB, and the reader queued behind them;
the machine dropped 11,000 packets. On loopback this cannot be seen. Now watchers share one catch-up, and large ones are written two at a time (`8f0b179`), so the read takes 0.1 to 0.25 s.
The price: the last of the 50 has its text up to 2.5 s after the site does, and its statuses say so meanwhile.

We do not know why the stale disk took 2.85 s. Five shorter absences on `11adce2`, from stale and empty disks in turn, were fresh in 1.5 to 2.1 s, and the log of the slow run was too coarse to say.

On one machine the same returns take 0.7 to 1.5 s, by a heal as well as by a start (`--fault cut`, `kill`, `wipe --retire`), and 1.2 to 1.3 s after 36,000,000 edits.
The others' p99 was 3 to 19 ms above the floor, but for one run at 71, on the machine whose host kept taking its cores.

## Receipts on two disks

**The problem.** Two seeds in 100,000 (18537 and 91436, at fbef5da) ended with all three sites waiting for a backfill that none could give. Ledger rows and IDs were gone, though no edit was.
A snapshot leaves out the receipts that its donor has archived, and whoever installs it gives up its own copies of them. So for a moment the donor's archive could be the only one, and that disk was lost.
The weakness was as old as snapshots. An earlier 100,000 seeds had passed; unrelated changes dealt the faults differently.

- *Call a site that is backfilling a bad disk,* so that the case is outside the limits. The design's words allow that, but an operator loses one disk and would not expect to lose anything.
- *The receiver files its own receipts before it installs.* They may not be final: a copy that it has not seen can change which one pays.
- *The snapshot carries what the receiver would give up.* The donor may be backfilling itself, and then nobody can move.
- **A receipt stays in the state until a second site has archived it** (051e6ba). Whatever a snapshot leaves out is then in two archives, which no snapshot touches. Chosen: fifteen lines, and one more vector in a status.
  It keeps a chunk or two more in memory, and all new receipts while the only partner is backfilling. We did not measure that.

The story `bug-one-archive` breaks without it.

## Fetches that multiplied

A run of 100,000 seeds would not end. One seed, 23770 at dee5f88, had 106,000 parcels in an inbox. Every answer to a fetch let the replica send the next, so an answer that came twice, or the answer to a retry, began a second chain.
With a tenth of messages repeated and a long way to catch up, the chains multiplied. Nothing was wrong, and the simulator has no limit on real time, so it showed only as a run that never finished; we had first taken that for a busy machine.

Fetches are now numbered. Our first rule took only the answer to the newest. That would have made a slow tail wait for the retry timer, since its retry is sent before it arrives. So any answer counts, once, and ends all that were sent before it (a8b4760).
