# One document at its ceiling

Status: in the product. It follows [one busy document](one-busy-document.md). **The ceiling has not risen, and the targets are still missed:** 80,000 edits/s, and a p99 of 15 ms at 20,000.

## The problem

Beyond its ceiling the release [stalled for up to a second](../measurements/has-hot-got-slower.md#on-a-quiet-machine). We had the nodes print each collection, each long step, sync or job, each fetch and large message, and each gap between their answers.
Syncs were not the cause: the longest that we saw at 50,000 edits/s took 73 ms. Three other things showed.

| what we saw | the cause | the change |
| --- | --- | --- |
| Six collections a second, each marking for 20 to 30 ms | For 15 s a node's heap got no room beyond 240 MB, which thousands of connections fill. Later, being busy *lowered* the room that its rate had earned, from an eighth of the limit to 512 MB. | The first rule ends once a busy node has been ready for 3 s. It keeps the larger room. |
| Fetches of 0.3 to 1.4 MB, on links that lose nothing | We infer that entries were in the inbox, behind up to 8,192 requests, of which a step takes 512. The answers to probes do not queue there, so the replica knew of entries that it lacked. In one run, with huge pages, the typical wait there was 0.8 s. | Messages have a queue of their own (`loop/host.go`). |
| Pushes of over 256 KB, after a long step | Those go by bulk connections, which may first have to be opened. Every later entry waits for them. | A burst of short entries goes in pieces (`replication/pieces.go`). |

## Figures

`bench hot` for 12 s on a new document, on a quiet machine of 32 cores, in turn, with that printing in both builds. Every check passed. The host took most from the first pair at each rate. Times are ms above the floor.

| | 35c2d3c8 | with all three |
| --- | --- | --- |
| 50,000 offered, after 5 s: acknowledged a second | 41,400, 47,800, 46,800 | 46,400, 46,100, 48,100 |
| p50 | 3,808, 1,343, 471 | 78, 82, 64 |
| p99 | 4,899, 1,934, 1,689 | 1,781, 1,755, 849 |
| the longest gap between acknowledgements | 205, 409, 154 | 191, 169, 119 |
| fetches; collections at one node | 7 or more, 2, 4; 113 to 124 | 1, 0, 0; 39 to 42 |
| 20,000 offered, after 14 s: p99 | 35.4, 32.2, 29.0 | 31.0, 32.8, 27.7 |
| seen elsewhere, p99 | 42.6, 37.4, 34.9 | 36.8, 33.7, 32.9 |
| cores | 4.78, 4.39, 4.22 | 4.59, 4.24, 4.09 |
| **resident memory, MB** | 900 to 1,030 | 1,310 to 1,580 |
| 60,000 with `--batch 2ms`, one run: a second; p50; p99; gap | 55,200; 302; 1,387; 390 | 53,900; 171; 1,619; 523 |

- At 20,000 the gain is within the spread of the runs. The memory is the price of the larger room, which only a node with over 4 GiB gets.
- **The stall of a second is not shown to be gone.** The old build did not have it in these runs. A run with only the pieces had a gap of 1,007 ms, and still some large messages, so they alone are no cure. The other two changes were not timed alone.
- At 50,000 the load program was itself late by 0.7 to 1.6 s at p99, and with batches by 8 ms. It has only so many connections, so the ceiling is to be read with `--batch`: about 55,000.

## What limits it

Beyond the ceiling, a typical edit waits 370 to 530 ms to be merged, 115 to 125 for its votes, and about 20 for all else behind the gate. So the text's jobs are still the limit, at 18 µs an edit, and [their roofline](one-busy-document.md#what-limits-it-now) stands.
These are from two profiles at 42,000 edits/s, before the first two changes, in µs of CPU for an edit at one node.

| | |
| --- | --- |
| the history's index, mostly in its lanes | 45 |
| the partitions, on all cores | 33 |
| requests, with their HTTP | 21 |
| the loop, which is serial | 17 |
| of that, trying requests; the pool's draws (`drawn.add`) | 6.5; 3.6 |
| the collector | 8 |
| images | 4.5 |

So the loop would be full at 60,000, and 80,000 needs both it and the jobs under 12.5 µs. To save the second walk in `drawn.add` would give 1.5 at most, and the tree has no way to change a row in place. We did not try it.

At 20,000, a typical edit waits 6 ms above the floor for its votes, 2 to be merged and 1 for all else. The slowest 1% wait 19 to 24 for votes, and 6 to 9 to be merged.
In the old build each node collected every 1.7 s, marking for 7 to 20 ms and stopping for up to 6, and had a sync of over 8 ms every 2 s. An edit needs two nodes, so those cover more than 1% of the time.
A node allocates about 15 kB an edit. A p99 of 15 needs much less of that, and a steadier disk.

## What lost

[Huge pages for the heap](one-busy-document-huge-pages.patch), asked for four times a second. In one run at 20,000 a node took 3.9 cores against 4.1, with a p99 of 26.4 against 25.6.
In one at 60,000 it acknowledged 37,100 a second against 51,900, with a gap of 2.1 s. Those two runs had the pieces too, and their partners did not. We did not find out whether the pages were to blame.
