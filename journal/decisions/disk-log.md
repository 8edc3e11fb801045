# The log stays in Pebble

Status: stands.

Nearly every write is one log record, read back only at a start and deleted at the next checkpoint. Pebble sends it through a WAL, a memtable,
a table and a compaction, and hands it to another goroutine to sync. A plain segment log should do better, so we built one. **It was a little
faster, and we removed it.** It is `fab40d1`; its parent `4f75073` is Pebble alone.

## What we built

Behind the same `kv.Disk`, a batch that only adds log records went to a ring of four 8 MB files, filled once and then overwritten. Each sync was one
checksummed frame, written by the first committer for its whole group. All else went to Pebble.

Appending was the easy part. A checkpoint or a snapshot changes the log and other tables in one atomic batch, so such a batch carried a *cut*
("the ring's records in this range, before this position, are gone"), and every read merged two stores. A quiet shard would pin an old segment for ever, so its records
had to move to Pebble. Views, backups and damage each needed a second story. That came to 460 more lines, and up to 32 MB of segments kept in memory.
It passed the store's tests and its own under power loss.

## Measured

Three nodes, the links and the load on one quiet 32-core machine with one disk; the two builds alternately, three runs each, every answer checked.
Medians and ranges, in ms above the floor at the worst site, and the busiest node's cores.

| load | store | ack p50 | p99 | p99.9 | cores |
| --- | --- | --- | --- | --- | --- |
| Peak, 24 s | Pebble | 2.3 (2.2-2.4) | 4.5 (4.3-4.8) | 6.9 (6.7-7.0) | 0.89 (0.87-0.93) |
| | segments | 2.0 (2.0-2.4) | 4.2 (4.1-5.3) | 6.7 (6.4-8.0) | 0.81 (0.81-0.90) |
| Peak after 500,000 edits, 23 s | Pebble | 2.3 (2.1-2.3) | 4.7 (4.4-5.0) | 9.0 (7.1-9.5) | 0.91 (0.85-0.92) |
| | segments | 2.1 (2.0-2.3) | 4.5 (4.2-4.6) | 7.4 (7.2-8.5) | 0.84 (0.80-0.89) |
| Hot at 20,000/s, 7 s | Pebble | 5.8 (5.8-5.8) | 24 (22-33) | 40 (31-47) | 2.12 (2.12-2.14) |
| | segments | 5.7 (5.3-5.9) | 30 (25-32) | 43 (39-54) | 2.03 (1.98-2.08) |
| Hot at 50,000/s, 7 s | Pebble | 126 (75-1,509) | 934 (570-2,654) | 983 (601-3,705) | 4.11 (3.96-4.32) |
| | segments | 69 (59-112) | 583 (281-677) | 601 (301-694) | 3.73 (3.72-3.74) |

    quillmesh bench peak --duration 24s --warm-up 2s
    quillmesh bench hot --rate 20000 --duration 7s --warm-up 2s

A sync at Peak fell from about 0.55 ms to 0.35, and a node used 4-9% less CPU. Every range of latency overlaps. Neither build held 50,000/s, where the
times are those of a growing queue. No target changes from missed to met, and that does not pay for a second durable format.
The log's batches are already large when the load is high (`host/writer.go`), which is why the store matters so little there.

## Do checkpoints, flushes or compactions hold up acknowledgements?

We had seen p99.9 near 20 ms on an aged document, and suspected them. We timed each sync (`quillmesh_log_sync_seconds` remains), and logged the slow ones beside the store's own work.

- **Not at Peak.** In the three aged runs on Pebble, once started, six checkpoints of 150-180 ms and nine flushes went by. Two syncs took over 5 ms, and the longer took 8.
  The slowest acknowledgement was 14 ms above the floor. Compactions ran only at the start, so these runs say little about them.
- **The 20 ms came back only on a busy shared machine** (p99.9 24 ms). Most of its slowest syncs, up to 42 ms, struck all three nodes in the same instant, every 5.12 s, with or without
  a checkpoint. That is the kernel's period for writing back dirty pages, so we blame other programs' writes to the same disk. Give a node its own.
- **At 50,000/s**, 3-15 of about 5,000 syncs a run took over 10 ms on Pebble, and 0-2 on segments. At 20,000/s it was 0-2 of 18,000 for both.

Not explained: in most foundings on Pebble, some 50-100 syncs took 20 ms or more, within the first two seconds. Not measured: a document aged by the full 3,600,000 edits, or a slower disk.
