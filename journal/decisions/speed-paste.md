# A 16 MiB paste, and an edit of 500,000 patches

Status: partly replaced: stubs in the log, by [payloads that are chunks](chunks.md).

**Target:** a paste moves other clients' p99 by no more than 10 ms. It moved it by 350. And one legal request of 500,000 patches held its shard for over a second at every site, so that all three called themselves stale.

**Result: the paste adds 28 ms, which still misses.** The 500,000 patches no longer make a read stale, but still stop the shard for about half a second, and a watch's status can still pass 1 s.

| three runs each, alternately | before, `8065eb3` | after, `7622479` |
| --- | --- | --- |
| a paste adds to the worst site's p99, ms | 350 (324 to 648) | **28** (24 to 69) |
| others' edits seen at the other sites meanwhile, p99, ms | 893 (779 to 944) | 464 (450 to 488) |
| 500,000 patches: acknowledged in, s | 2.8 (2.6 to 2.8) | 1.2 (1.2 to 2.1) |
| slowest read meanwhile, ms | 1,314 (1,117 to 1,351) | 521 (440 to 610) |
| highest `staleness_ms` in a read | 2,383 (2,195 to 2,585) | 330 (273 to 639) |
| highest in a watch's status | 2,473 (2,333 to 2,514) | **1,006** (982 to 1,333) |

The paste is `quillmesh bench neighbours --only paste --duration 20s`: every 3 or 4 s, 16 MiB goes in and is deleted again, under Peak with 150 watchers. The patches are 500,000 one-letter inserts spread over
the contract, sent by a script 30 s into `bench peak`, which reads each site every 10 ms. One 8-core VM held the three nodes, the links and the load. Its speed varied from run to run,
and "after" also has other changes of that day. Two more runs of "after" on a second VM gave 24 and 17; with only 3 watchers, 42 and 20.
The steps below were measured on two such VMs, of unequal speed.

## Where the time went

| step | adds to p99, ms: 150 watchers | 3 watchers |
| --- | --- | --- |
| before | 376, 523, 392 | 550, 306, 463 |
| patches go ahead of the entry (`15f8138`) | 222, 189 | 101, 54 |
| copies in pieces (`51c6003`) | 83, 130, 98 | 27 |
| watchers take turns, two at a time (not kept) | 89, 50, 91 | |
| watchers share 2 GB/s (`abfdfc2`) | 17, 66, 35 | 20 |
| watchers share 1 GB/s (not kept) | 9, 26 | |

**The log.** On the shard's goroutine the paste was hashed, and copied five times. Then every later entry of its site waited while it crossed the link and was synced, and the witness's own entries waited behind that sync.

**The collector, which we had not suspected.** With the log out of the way, dozens of shards still stopped together for 20 to 60 ms, on a disk or in memory alike. Collections that usually take 3 ms took 40 to 78.
Our reading is that Go cannot interrupt a copy, that 16 MiB into fresh pages takes that long on a VM, and that the collector waits for it while those who allocate wait for the collector.
`wire.Append` and `wire.String` now copy 128 KB at a time, and the stops went. Deleting a paste also copied all of it, to mark it deleted: 9 to 61 ms on the shard's goroutine, and now 1 to 8.

**The watchers.** 50 of them at each node are 800 MB to write, at once, which took every core. Turns did not help: a turn lasts as long as its client takes to read, so the queue ran out of patience and all went together.
A shared rate holds nothing while a client is slow (`api/spacing.go`). 1 GB/s met the target once, but watchers then saw edits a full second late and would miss the status that is due every second. We kept 2.
A checkpoint used to start in the middle of that rush; a paste now counts towards one 3 s later (`23e76de`, not measured apart).

## Patches go ahead

| option | why not |
| --- | --- |
| only move the hashing and copying to a job | later entries still wait for the link and two syncs |
| log the paste as many small entries, and then one that names them | half a paste becomes part of the state, of checkpoints and of snapshots; and the pieces would share the trunk with acknowledgements |
| an entry that only names its payload | every way of getting an entry (fetch, relay, draft, snapshot, a meeting's tail) would need a second step, and a vote a second condition |
| **the entry is always whole, and a stub is only a shorter spelling of it** | chosen; the others were not built |

An edit with 256 KB of patches or more is hashed and encoded in a job. If it would be admitted, the patches go to both other sites on the bulk lanes, and each of the three writes them to its disk, outside the log.
The edit is logged when all the sites that it hears have them, or after 1.5 s in any case. Its push and its record then hold a **stub**: a number and the entry's head (`replica/payload.go`, `stub.go`).

Nothing in the protocol changed. A stub is made whole before it enters an inbox or a log. One whose payload has not come is a delayed message, or a lost one, and the entry is then fetched whole.
A record has a stub only if the payload's own write has finished, so a vote still means that the whole entry is on that disk; the payload is deleted in the same batch as the last such record.
A row's number is never used twice, because a late copy of the message could otherwise be stored just as its twin was deleted.

The price: a large edit waits for the farthest site and then for one more round trip, and at its own site it can take that trip and then be refused for want of tokens.

**Checks.** 3,000 seeds of the simulator in which half or all of the edits count as large (`-run LargeEdits`; 80 run by default), and the story `large-edit`. `quillmesh verify --rate 300 --rounds 3 --duration 50s`,
seed 271731325, on a build with `PayloadBytes` set to 1, so that every edit went this way: every promise held. `verify` itself sends only one large edit, the first text.
Of four mutants the simulator kills three. It never had a disk slow enough for the fourth, a stub recorded before its payload is stored, which has a unit test instead.

**A mistake.** A site first kept at most 96 MB of payloads that had no entry yet. Twelve pastes at once, which had all been acknowledged in 1.4 s, then got seven 503s and made a site 3.7 s stale: the entry of a refused payload is fetched only after seconds.
The bound is now twice what the sites' rations admit (`4fc502d`). Of 24 at once, 15 or 16 were acknowledged and the rest shed, where in one run before none was answered 200; in one of two such runs, on a busy machine, a site was 1.2 s stale.

## Dense edits

Of `text.Apply`'s time for 500,000 patches, 38% went to splitting leaves and blocks over and over, and 38% to finding each patch from the top.
An edit with 2,000 patches, and six for each leaf, now lets leaves overflow, finds each patch from the last, and rebuilds the tree once, on up to four cores (`text/dense.go`, `77bf4ea`). A third of the model's seeds take this path.

| `go test ./internal/core/text -bench Heavy -benchtime 1x`, ms; one run each on a busy machine | before | after |
| --- | --- | --- |
| 500,000 inserts | 1,129 | 419 |
| 500,000 deletions | 933 | 384 |
| 500,000 replacements | 1,377 | 506 |

Letting the leaves double as they grow changed nothing that we could tell from noise, and was not kept.

## What remains

- In the last traced run no turn of a shard and no sync took over 16 ms, yet p99 was 35 ms higher. Some collections still take 10 to 45 ms, in the nodes and in the load, whose process also holds the links and decodes three copies of the paste.
  It is no longer the watchers, since 3 of them give the same. We have not measured on separate machines, so we do not know how much of the rest is the nodes' own.
- A watcher sees nothing until it has read the paste, so others' edits reach it half a second late. With many more than 50 watchers at a node, that and the silence between statuses grow in proportion.
- An edit is still applied in one piece. A slower machine, a much larger document, or three sites sending such edits together would be stale again. Applying it in slices needs a version that is half made.
- A relayed or fetched paste, or one admitted during a meeting, still travels in the log's order.
