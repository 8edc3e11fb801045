# Giving memory back, and checkpoints that nobody feels

Status: stands.

**Problem.** After 3,600,000 edits a node held 71 MB of live heap (target 50) and 191 MB above an idle node's resident memory (150); after 36,000,000, 74 and 296.
A node that had only ever run Peak held 47. The slowest acknowledgement was 24 ms above the floor, where a purge or a snapshot may cost 10, and nobody knew whether they were the cause.

Nothing grew with age. What stayed was **the high-water mark**. `bench catch-up` ages the text at 25,000 to 50,000 edits/s, so for a while the window is 3 million edits and the heap over 1 GB,
and it reads the memory ten seconds after the last of that has left the window. A real burst would leave the same behind, so we fixed the node and left the measurement alone.

## What the heap held

One heap profile of each build, at the moment of the measurement, built without cgo so that Pebble's memory shows. Profiles are sampled: trust whole megabytes.

| MB | `9782ed1` | after the first changes (`1240ee4`) | after the second (`a9d73e1`) | what was done |
| --- | --- | --- | --- | --- |
| the text | 38 | 33 | 30 | see below |
| the map of claimed IDs | 22 | 1.3 | 1 | Receipts are not final until the absent site is dropped, ten seconds and 300,000 edits later, and a Go map never shrinks. It is now made anew |
| a checkpoint under way | 16, and the image twice | not seen | 9 more | Four coders, their parts and the joined image; then one coder and the image. Now the image is streamed to its file (`d9d5a79`) |
| Pebble's memtables | 8 | 8 | 4 | 2 MB each, not 4 |
| log tails for the absent site | 4 | 4 | 1 | None is kept once that site needs a snapshot anyway |
| regular expressions | 3 | 0 | 0 | `[^/=\pC]{1,100}` compiles to a hundred copies of a Unicode class |
| dead goroutines | 3 | 3 | 3 | Go never frees their descriptors. **Left** |
| watchers' backlog | 2 to 3.5 | 2 | 2 | Five seconds of events. Left |
| all, between checkpoints | 96 | 62 | 52 | |

**The text.** Each page of an index has a total for every name that the index ever had, and the root had had a thousand blocks. An index with many spare names now renames its children by rank.

**Resident memory** is another matter. With 100 MB allocated, 167 MB of spans were in use: what was left of the leaves lay thinly over them, and Go's collector does not move objects.
So the text compacts itself: when the window has shrunk by a fifth, the next sweep copies every leaf and page. That took the spans' waste from 67 MB to about 45 (leaves), and then 40 (pages too).
The collector's pace also stuck at 62% on its way down to 50%, for fear of small changes, which cost 6 MB.

## Where it stands

`quillmesh bench catch-up`, with one `--fault` or another, which makes no difference before the return. Each row is one run, and passed its checks. The machines were shared, so the ageing's speed varied, and with it the mark that it left.
`go build` uses cgo if it can, and Pebble's 4 MB are then outside the live heap.

| build | cores | cgo | edits | aged at, edits/s | live heap, MB | resident above idle, MB | snapshot, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| *target* | | | | | *50* | *150* | *8* |
| `9782ed1` | 8 | no | 3,600,000 | 50,000 | 124 | 281 | 7.6 |
| `9782ed1` | 8 | no | 3,600,000 | 29,000 | 92 | 206 | 7.1 |
| `9782ed1` | 32 | no | 3,600,000 | 33,000 | 125 | 252 | 7.2 |
| `1240ee4` | 32 | no | 3,600,000 | 28,000 | 64 | 166 | 7.2 |
| `a9d73e1` | 32 | no | 3,600,000 | 26,000 | 55 | 146 | 7.1 |
| `8f0b179` | 8 | no | 3,600,000 | 21,000 | 51.5 | 124 | 7.0 |
| `8f0b179` | 8 | no | **36,000,000** | 28,000 | 54.7 | 150.5 | 7.3 |
| `eaa658a` | 8 | no | 3,600,000 | 35,000 | 51.5 | 128 | 7.2 |
| `eaa658a` | 32 | yes | 3,600,000 | 33,000 | 50.5 | 168 | 7.2 |
| `eaa658a` | 32 | yes | 3,600,000 | 38,000 | 49.5 | 153 | 7.4 |
| `51c6003` | 32 | yes | 3,600,000 | 39,000 | 52.5 | 181 | 7.6 |
| `7622479` | 8 | no | 3,600,000 | 27,000 | 53.3 | 131 | 7.1 |
| `ef4cf81` | 8 | no | 3,600,000 | 39,000 | 52.6 | 140 | 7.4 |
| `7e2012d` | 32 | yes | 3,600,000 | 54,000 | 52.1 | 168 | 7.7 |
| `7e2012d` | 32 | yes | **36,000,000** | 45,000 | 50.8 | 233 | 7.5 |

On [separate machines](logs-and-snapshots.md#the-full-size-catch-up-on-separate-machines), without cgo, four runs from `2c6ca93` to `ef4cf81` had 50 to 57 MB of heap, 115 to 144 above idle, and snapshots of 6.9 to 7.0.

**So the heap still misses its target, by up to 7 MB. Resident memory is within its target on 8 cores at 3,600,000 edits, and mostly over it on 32.** The two ages agree within 10% in heap and snapshot, and **not in resident memory** (22% without cgo, 39% with it).
The reading comes three seconds after the burst's last edits leave the window, and the figure is the last collection's, so it is often a few megabytes above what follows.
The same text, loaded afresh and under Peak with a site away, has 46 MB of heap without cgo, and is 76 MB above idle.

The snapshot grows with the speed of the ageing. Our reading is that more rewrites are then concurrent, so the surviving text changes author more often. One run that aged at 66,000 edits/s reached 7.9 MB.

## What held up acknowledgements

We logged every checkpoint, sweep, collection, flush and slow sync at all three nodes, and set them against each acknowledgement's time at its own site and its witness's.
`bench peak --age 260000 --duration 120s`, one run of each build, on two 8-core machines that each held the whole cluster and the load. Times are ms above the floor.

| acknowledgements that met | `9782ed1`: p50 | p99 | slowest | `1240ee4`: p50 | p99 | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | 1.7 | 3.6 | 13.5 | 2.0 | 4.0 | 10.1 |
| a checkpoint being encoded | 2.7 | 13.0 | 18.9 | 2.2 | 6.0 | 11.3 |
| a checkpoint being written | 2.6 | 16.3 | 18.9 | 2.3 | 3.8 | 5.1 |
| a sweep | 3.2 | 7.9 | 10.0 | 2.4 | 5.5 | 9.7 |
| the end of a collection | 1.9 | 9.4 | 15.2 | 2.2 | 6.5 | 11.3 |

It was the checkpoint, though not its writing. Ten of the eleven episodes over 10 ms had one at some node: four cores encoding, and two or three collections set off by its garbage, while the collector wanted cores too.
A routine checkpoint now takes one core for 270 ms, not four for 80. One that a returning site waits for still takes four.

A sweep's step took 0.8 ms, which seemed harmless. But an acknowledgement needs five turns at two sites, every turn had a step, and all sites sweep at the same moment.
Steps are now a twelfth as long, and grow with the edits since the last, so that a sweep still keeps up at Hot.

The slowest acknowledgement that met a checkpoint or a sweep was 9.3 ms later than the usual one. A second run, with streaming (`11adce2`), had a host that took cores away for a few seconds:
its slowest were 11.3 ms in a checkpoint, 11.4 in a sweep, and **22.3 with neither**, around a median of 1.6. So the target is met, narrowly, but a run's slowest acknowledgement is no measure of it.

## Wrong guesses

- *Idle connections.* They were gone, and cost about 1 MB.
- *Pebble's block cache.* It was nearly empty: memtables are charged to it, and took it all.
- *The disk's sync at a checkpoint, or the removal of the old file.* The slow acknowledgements "being written" had begun during the encoding.
- *That all this would slow the ageing.* One machine made 50,000 edits/s before and 21,000 after. Run in turn on it, the old build made 26,500 and 25,000, the new 25,800, and the new with 4 MB memtables 25,400. The machine's host had become busy.
- *glibc's arenas,* which hold Pebble's memory under cgo. One run with a single arena was 156 MB above idle, among others of 153 to 181. That shows nothing, so it was not kept.
  But that was at 3,600,000 edits. The longer ageing adds 65 MB with cgo and 27 without, on different machines, so the arenas are again the first thing to try there (`--node-env MALLOC_ARENA_MAX=1`).

## Not done

- **The goal of 30 MB above idle** is far off: the text alone is 30. The nearest that we came is those 76 MB.
- About 40 MB of spans stay partly empty, and 50 after the longer ageing. We suspect small, long-lived objects made during the burst (connections, Pebble's tables), each of which pins a span, and did not prove it.
- After a burst the runtime keeps about 20 MB of bookkeeping for the largest heap it ever had, and dead goroutines' stacks for each core: 6 MB on 8 cores, 17 on 32.
- Less room for garbage would save 5 MB for each tenth, and cost latency at Peak. A smaller heap during the burst would cost Hot's. We tried neither.
