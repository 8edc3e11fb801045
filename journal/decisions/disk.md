# The disk: Pebble for small values, a file for each large one

Status: partly replaced: a commit from each replica, by [one for each turn of the node](node-loop.md).

Every acknowledgement waits for two syncs, one at each of two sites. So the store has one job: keep a small commit
near the cost of one sync, whatever else the node writes. Figures are from a shared 32-core machine that was busy with other work.

## One Pebble for 64 replicas

Each replica commits from its own goroutine and Pebble joins the syncs. `BenchmarkCommit`, with 150-byte values: 3,500 commits/s from one writer
(0.28 ms each) and 65,000 from 64. We did not try a store for each shard, which would give up the shared sync. The cache is 8 MB and a memtable 4 MB:
the texts are in memory, and the log is read back only at a start. A plain segment log was [tried, and did not pay](disk-log.md).

## Large values stay out of the WAL

A checkpoint of the contract is 7 MB or more and a paste up to 16 MiB. The WAL is one queue, so whatever is in it holds up everything behind it.
`BenchmarkCommitBesideImages` keeps both ways. It times 4,000 small commits, one a millisecond, while a 32 MB image is written about five times a second:

| the image goes | p50 | p99 | worst |
| --- | --- | --- | --- |
| nowhere | 0.33 ms | 1.1 ms | 10 ms |
| through the WAL | 0.30 ms | 5.9 ms | 152 ms |
| to its own file | 0.39 ms | 1.9 ms | 6.5 ms |

The benchmark waits for each commit, so a stall counts once: under an open load the WAL's p99 would be worse than this.
Pebble's own value separation does not help, because it happens at the flush, after the WAL.

So a value over 256 KB is written to a file, synced every 2 MB (one huge sync would delay the WAL's), and the batch carries its name, size and checksum.
A stored value is a run of length-prefixed *parts*, each inline or a file. The first plan had a tag byte and a merge operator of our own to strip it;
with parts, Pebble's stock concatenation is Append, and a large Append needs no special case.

Removing files is the delicate half. A commit only *suspects* the files of the keys that it touches. Once a second a sweep reads those keys, durably drops the claims that
no longer hold, and unlinks a file when every reader, View and backup that began before then has ended. The sweep's own sync matters:
Pebble shows a batch to readers before it is synced, so without it a power loss could bring back a reference to a file already gone.

## Failure

| what happens | what the node does |
| --- | --- |
| a large value cannot be written | that commit fails |
| a flush fails | Pebble retries for ever and would stall commits; we refuse them until a flush succeeds |
| the WAL cannot be written or synced | Pebble cannot go on, by a fatal log or a panic; both become one clear line and exit 1 |
| damage, at the start | `ErrDamaged`: the directory is renamed, and the node refills from the other sites |
| damage, found by a read or a compaction | the same, by way of a marker file, since the next start would not notice it |

Not every missing or malformed file is "corruption" to Pebble, so at the start we blame the data for any error that is not the operating system's.
Damage to the last synced block of the WAL reads as a torn tail, and a lost WAL as an old copy of the disk. The meeting rules make both safe.

## How we know

- A random walk against a map, with Views, flushes, sweeps and power losses, ends by counting files: exactly one for each large value.
- The power is cut before 60 random disk operations under four writers, keeping 0, 50 or 100% of unsynced data. Every acknowledged batch must be there, and every batch whole.
  Built with `-tags nosync` that test fails, as it must.
- Each of the first 40 writes in turn is where the disk fills. Nine kinds of damage are each reported.
- On real processes (`-tags faults`, and a file named by `QUILLMESH_DISK_FAULTS`), one node's disk fills, fails and is damaged while a client writes, and no edit is lost.
  All three disks are also wiped and restored from `quillmesh disk save`, with IDs and the ledger intact.

## Not done

Nothing reads cold data to find rot early: it is found when a start, a read or a compaction needs it. A batch of many values that are each just under 256 KB still goes through the WAL.
A full disk stops the node, and with it that node's reads.

## How much damage costs, since

Damage now costs as little as can be told apart. A large value, a text or a piece of history is fetched again by itself. A block of a log, of IDs or of a ledger costs the shards that have rows in it, and the others are carried over to a new store.
Only the write-ahead log or the manifest costs the whole store, since any row may then be out of date. An image that no site can read is made again from the history, so it is enough that each edit is whole at some site.
A node reads its disk at about 4 MB a second while all three sites are up, so that damage is found while the other copies are good.
