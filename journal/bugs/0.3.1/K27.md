# K27: an overloaded node acknowledged almost nothing

**Fixed for edits.** Known from the project's own documents and journal.

## How it showed
Offered three times its ceiling, a node soon acknowledged 0% of that. On three cores, `bench overload --documents 300 --batch 10ms` at 40,000 edits/s ended with nothing acknowledged, took none of a typist's keys, and had not recovered 10 s later.

## Cause
Each shard's inbox took 8,192 requests, and all share one loop. Together they held more than a caller's 3.3 s of work, and an edit whose caller had gone was still logged.
Two counts of 5,000, of entries to apply and of edits to merge, did refuse. But they refused a typist as often as a flood, and Peak itself just after a pause.

## Fix
`node/admission` has a gate for the loop and one for each document. Its gates and its writers' weights are those of [the first attempt](../../decisions/admission.md). Its windows are sized differently.

- **A window holds what it has acknowledged in a second,** and 40 ms of all three sites' work. By Little's law an edit in it is then answered in about a second, wherever it waits: for the loop, a merge, a core, the disk or the other site's vote. No wait has to be found and measured.
- **It holds at least 2,048,** unless even the quickest edits of five intervals took 2 s. A wait that edits do not cause so narrows nothing.
- **Nothing is refused while the queue can still be answered in 2.5 s.** A stall does not begin the shedding.
- **While it sheds, the window narrows to a quarter of a second, but only while 95% of the best rate is kept.** Otherwise it widens again.
- An edit that waits for tokens keeps no place, and one that waits for its document keeps none in the loop's window.
- An edit whose caller has gone is not logged. The two counts are gone.

The rate limit for a document's memory is untouched, and so is `TestATypistGoesOnBesideAFlood`. Nothing changes on the wire or in the clients.

## Why the first attempt failed the test of memory (F4)
Its window shrank whenever the loop's wait was over 120 ms. A node that collects garbage and loads texts on shared cores waits that long with no edits at all, so the window fell to 64 places, each held for over a second. That trace is in the held-back patch.
The patch's cure was a floor of 1,024 places that never gives way. At 2,000 edits/s three such windows are 1.5 s of work, which is why it failed the model and the model was eased (W14). Here the floor gives way by trial, and the model is back at 2,000.
`TestTheContractIsNeverShutOutOfMemory` passed once on three cores that a compiler shared, and the contract kept its 960 edits a second with memory full. The gap of 4 s that was once seen without admission is not explained.

## Figures
Each node had one core, and the load had others. A second cluster beside it had 30 clients who waited for their answers, and gives the ceiling. Batches of 200 went to 300 documents for 30 s, the first seconds included. The typist sent 150 keys to one of those documents.

| sites | offered | the ceiling | acknowledged | keys lost |
| --- | --- | --- | --- | --- |
| three | 18,000 | 12,418 | 13,704 | 0 |
| three | 45,000 | 11,198 | 11,652 | 0 |
| two | 20,000 | 9,858 | 9,705 | 0 |
| two | 50,000 | 11,351 | 9,919 | 0 |
| three, on cores that other work shared | 50,000 | 6,301 | **1,966** | 63 |
| two, likewise | 50,000 | 5,337 | **297** | 94 |
| three, likewise, in one document | 50,000 | 8,468 | **5,755** | 5 |

The machine's speed varied by a factor of two within a minute, so the multiples are not exact. It held at 1.5 to 4.4 times the ceiling. At 6 times it kept 68%, and **at 8 to 9 times it still collapses.**
The load and the links were short of cores too in those runs, but reading the excess probably starves the loop. Refusing a whole batch unread, when no core is free, is the next thing to try.
Earlier drafts, which measured the ceiling before and after, kept 53 to 92% at five times.
With single edits in the contract and no TLS, 45,000 a second were offered and 9,655 acknowledged, with 94% of the typists'. At 20,000 it was 10,161 and 97%. The load had no connections for a third to two thirds of those edits, so the nodes saw far less.
At Peak on two cores, a site's pause brought 1,208 refusals as `overloaded` before, and none now. Nor did a cut, a kill or an empty pool.
With all three nodes and the load on one core, Peak is about the ceiling. Two runs of four then refused some as `overloaded`. The build before had 503s in one run of three.

## On quiet cores
`BenchmarkOverload` repeats that method, and keeps the offer at a multiple of the second cluster's rate. These are all its runs, after the fix of [burst-1](burst-1.md). No key was lost.

| sites | twice | five times |
| --- | --- | --- |
| three | 116, 112, 110% | 95, 97, 105% |
| two | 106, 117, 122% | 93, 84, 94% |

Over 100% means that the 30 waiting clients did not quite keep their nodes busy. Against the best rate at twice, the worst run at five times kept 69%, and the median 80%.
A draft of the benchmark gave 79 and 91% at five times before that fix, in one run each, and 97% during it.
A ceiling that was measured on the same cluster, in 6 s before and after, gave 55% once. So short a run leaves its images and compactions for later.
In that run the requests' handlers, refusals included, took about a sixth of a node's time.

## What we tried that failed
- **Leaving out the intervals with no answers,** so that a stall would not lower the rate. Work comes in lumps, so the rate came out doubled.
- **Letting a document's window blame itself for the loop's wait.** The typist's own document then shed the typist.
- **Comparing a light writer only with those in the window.** Their weights are seconds old, and all weights grow as an overload begins.
- **Swapping a queued edit for any that is lighter.** Half of the excess then joined the queue, at the cost of a goroutine for each shard of its batch.
- **Freeing the places of waiting edits in a late window.** With 8% of a core for each node, the whole excess got in.

## Cost
A lock and a few look-ups for each edit, and one of three new fields that together make its request 64 bytes larger. Under overload an acknowledgement takes 0.5 to 2 s, and up to 3 s in the first seconds, when a typist's key can still time out. A batch's refusals wait for its acknowledgements.
The farthest site gets the smallest part, and may be stale meanwhile. A refusal still has to be read, which takes a quarter of a node's time at five times its ceiling.

## Tests
`TestAnOverloadedNodeAcknowledgesAboutWhatItCan` (real loops, on virtual time), `TestOverloadCostsOnlyTheExcess`, `TestNothingIsRefusedUnderTheCeiling` and the others of `node/admission`, and `TestOverloadedNodesGoOnAcknowledgingAndSpareATypist` (real processes).
The first now measures for 16 s and not 4: with two sites, 4 s gave 74 to 127% of the ceiling, and 16 s gave 90 to 104.
