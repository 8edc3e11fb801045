# An independent check of the release, under faults

Status: a record of 17ca986d2. It follows [the check of the speed work](check-of-the-whole.md), and uses its rig.

**No edit was lost, no cap or pool overspent, nothing leaked and no answer was wrong.** One finding is new: [capped agents wait for every shard](#capped-agents-wait-for-every-shard).
Each cluster had four cores, on a machine whose load average was 50 to 330. So **the time limits of promises 2, 6, 11 and 15 are not shown,** and [some runs failed on them](#what-was-late).

## What was held against the record

The rig has security on, links of 40 to 120 ms, and pool days of 6 s. It now also has six fixed caps and one that moves, model calls under changing prices, refilings, teams, exports, searches and shipped backups.

| promise | checked by |
| --- | --- |
| 1, 2: durable, convergent | The rig and `verify`: every site's final text has exactly what was inserted and not deleted, in its author's order. |
| 3, 5: causal, honest | The same: each read and stream is held to its staleness and to what its node acknowledged. One version has one text. |
| 4: never overspent | Every day's ledger at every site. In the rig the caps bound first, so only `verify` and `verify calls` came near the pool's limit. |
| 6: available | Every cluster must be whole again with no operator. Waits were noted. |
| 7: only what was seen | In part: each history must quote what its edit deleted. The editor and our clients were not run. |
| 8, 9: no garble, accountable | `verify reviews`; the rig's counters and whole histories |
| 10: true spend | `verify calls`; in the rig, each call that the provider heard has one row, of at least its bill. |
| 11: contained | In part: the fault `attack` in `verify`, and revocations. Memory was not judged. |
| 12, 14: nothing vanishes, settings | The black-box check; titles, caps, prices and filings under `If-Match` |
| 13: what goes out | In part: internal comments and replies, reasons, and a comment that was taken back are in no export or turn at any node, and are in the firm's copy. Hidden words and notes were not tried. |
| 15: overload | **No verdict.** See below. |
| 16: upkeep | **Not checked here.** `check/upgrade` has it. |
| 17: filed safely | An outsider is shut out, by a refiling or by a team's change, and goes on editing, reading, listing, searching and following at every node. No edit is applied, no later word is shown, and only a site in `waiting` shows the document. |
| 18: capped | Every ledger that is read, at any time, keeps every cap. What was acknowledged under one value of the moving cap fits in it. A refusal is held against its day's final sum. |
| 19: billed once | No row changes once it has been read. Its price and matter are ones that held while it was under way. Every node's bill for the month equals the ledgers. |
| 20: nothing missed | Three followers carry their cursors from node to node, and must hear of each document after its last change of each kind. |
| search, erasing, backups | At the end, words are found where they are, and deleted ones are not. Erased words are in no file. All sites are then destroyed and restored from the folder, and texts, ledgers and settings must be the same. That is after a pause, so the last 10 s were not judged. |

Power loss with unsynced writes, overrides, streams of events and the race detector were not tried.

## The runs

| run, seed | nodes a site | faults | edits acknowledged | refused by a cap | result |
| --- | --- | --- | --- | --- | --- |
| rig, 401 | 2 | 35, two at once; two old disks | 40,456 | 450 | right; **one 503 took 8.0 s** |
| rig, 402, 256 MB | 2 | 26, two at once; an old and an empty disk, hung disks | 35,071 | 370 | right |
| rig, 411, a busy document and pastes | 1 | 15; two old disks | 142,240 | 441 | right |
| rig, 412 | 2 | 19, with crashes and reboots of everything | 26,171 | 336 | right |
| rig, 432 | 2 | each site in turn off, cut off or wiped for 30 s; then all apart | 22,548 | 1,093 | right |
| rig, 441 | 1 | one site stopped, paused and killed | 9,348 | 656 | right; no backups |
| rig, 403 | 2 | 17, with sites away; three old disks | 60,292 | 813 | right |
| rig, 413 | 3, 3, 2 | 31, two at once; an old disk | 37,278 | 512 | right |
| `verify`, 424, secure, at Peak | 1 | 13 | 189,196 | | 0 wrong; **780 late** |
| `verify`, 421, secure, two rounds | 2 | 12 | 127,466 | | 0 wrong; **36,227 late** |
| `verify calls`, 422, not secure | 2 | 17 | 7,785 calls | | no finding |
| `verify reviews`, 423, not secure | 2 | 23 | 26,609 rewrites | | no finding |
| the black-box check, 431, secure | 2 | 28; an old and two empty disks | 67,742 records | | no finding |
| `bench overload`, secure | 1 | none | | | **stopped without a verdict** |

## Planted faults

Six were built into the program, at 9a503bd29 or just after, and each was caught by its own rule: a fixed cap 5% too high, a lowered cap that stayed too high, and at one node an ignored refiling, an earlier price, dropped events, and internal replies in exports.

Two took three tries. The first plants of an export's leak changed only a mark in the firm's copy. The moving cap was low for too short a time to show anything, so the rig now keeps it low into the next day.

## Capped agents wait for every shard

In run 411 a site restarted, and another stopped cleanly 4.5 s later, before the first had rejoined six shards. Those then waited for the third site, as [the limits](../../docs/limits.md#when-writes-wait) allow.
But a cap is counted over all shards, so a capped agent got only 503 for 18 s, in every document, while over 1,000 free edits were acknowledged. Run 401 had such waits of 20 and 26 s amid overlapping faults, which we did not trace. This is the known issue `caps-3`.

With one site away and no other fault (432, 441), the longest wait under a cap was 4 s, and most days ended at 98% of the cap or more.

Two of about 1,100 refusals came on days that ended with room for them. Each time another edit, which then got 503, was under way and would have filled that room.

## What was late

- **`verify`, 421, exited with a failure.** Six nodes and 800 edits a second shared four crowded cores. Answers took over 5 s from the second round's first seconds, before any fault, and the recorder itself stalled 34 times in that round. One start took 29.5 s. We did not run an older build beside it.
- **`verify`, 424, did too.** Of its 780, 766 were `stalled`. The first came when a second site was cut off 0.4 s after a retired one had returned, and the log shows the wait that the limits allow. Another was a read 2 s stale, 5 s after a return. We did not go through the rest.
  Two starts beside a retired site took 3.1 and 5.9 s, where 3 are allowed. The node's own log gives 0.7 and 1.4 s. We did not trace the difference.
- **`bench overload`** was still halving its rate to find a ceiling, at 157 edits a second, when we stopped it. At 10,000 edits a second it was acknowledged 0 to 6,200, though it later carried 5,000. That is below promise 15, on nodes with no core to spare: see `one-core-overload`.

## The rig's own mistake

In a trial it reported four leaks through search. Its two shut documents used the same secret words, so one outsider's lawful match in the other document looked like its own. Each now has words of its own, and the planted leak is still caught.

## Changed tests

| change | as strict as before? |
| --- | --- |
| `awaitShipped` asks the store | Stricter about what is shipped. But nothing then showed that the metric of age exists, or falls. The test of three destroyed sites now does. |
| A client's site is lost only once it has its answer | Yes. It had blamed a client for a write that it was never told of. If the Go client forgets its writes, 29 cases fail, with the two that had flaked. |
| The judge in `pace_test.go` is short of CPU too | **Narrower, on purpose.** Without that line three old cases fail: a judge that keeps its own time now takes two slow sites, whose gaps coincide, for its own lost links. No unit test there has that case with slow sites. |
| The gateway's test waits for its restarted node | Yes. It asserts the same of the same nodes. |
| The tests of caps and bills | Yes, and most are stricter. `month=2027-01` is now valid, so `2027-13` stands for it. A cap's null limit is exempt from "null is absent", as the contract says, and `TestCapsBindEveryWayOfSpending` covers it. |
