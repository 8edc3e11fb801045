# What requests and watchers cost

Status: **the aim of half is missed.** Neither is cheaper. The feeds' rounds and direct feeds both stay.

## Where the time goes

On twelve machines, requests took 32 µs of a site's 265 for an edit, and watchers 38. These profiles are `perf`'s, of three nodes and the load on four cores of a crowded machine, with security on.
Each is one run of 6 s, of 8a5f5ec9. The last column is `pprof`'s, of one node of the twelve.

| % of a node's CPU | Firm, 4,000/s in 300 documents | Hot, 6,000/s | plain Peak | Firm on twelve machines |
| --- | --- | --- | --- | --- |
| requests | 14.5 | 16.2 | 9.7 | 12.3 |
| of which reading and decrypting | 2.1 | 2.9 | 1.4 | 1.9 |
| parsing the head | 0.8 | 1.0 | 0.6 | 0.8 |
| the handler: route, rights, JSON, admission, the wait | 6.8 | 8.0 | 5.4 | 6.9 |
| encrypting and writing | 3.7 | 4.1 | 2.3 | 2.8 |
| watchers | 11.2 | 10.9 | 24.4 | 11.7 |
| of which system calls | 4.0 | about 4 | 12.0 | 3.1 |

A site reads a third of the edits, so one request costs about 90 µs. It makes one write and two reads, of which one finds nothing, and its goroutine is woken twice. An event or a status is one write, or two or three if it is over 4 KB.

## What stands in the way

**Both profiles are flat.** System calls are a quarter of a request, and nothing else is over 4% of it. Functions of a few instructions, such as `gopark` and TLS's `Overhead`, are as dear as decrypting.
We take that for cache misses, but did not count them: each request and each write touches its own connection's stack, keys and buffers, last used 100 ms ago or more.
The same parsing, rights and admission took about 5 µs for an edit in a batch. So only fewer requests and fewer writes would halve these costs.

| option | gain | verdict |
| --- | --- | --- |
| Several edits a request | most of the 32 µs | The API has it, and the Go client does it when edits crowd. The load stands for 50,000 separate clients, so `--batch` would be a change to the load. |
| Many documents a stream | not reckoned | It needs a new API. |
| A watch writes to its connection, past `net/http`'s buffers | 7 to 9% of the watchers at Peak, and 2 to 4% at Hot, in one pair of runs each | That is 2% of a node at most. [Kept as a patch](cost-of-the-edge-unbuffered.patch). |
| A status shares a change's write | Statuses are a third of Firm's writes, but most are of idle documents. About 1% of a node, by arithmetic. | Not built. |
| Rarer statuses | up to 2% of a node | Clients tell a dead node by its silence. |
| A pause of 8 ms between Peak's batches, not 4 | up to 12% of a node at Peak, by arithmetic | It makes every watcher wait. |
| Trimming the handler: the date, sorted headers, the mux | under 1% of a node, by the profile | Not built. |

## Rounds and direct feeds, each alone

A mechanism stays if it gains 5% of a node. Each was switched off alone, in alternate runs.
The loop takes whatever CPU is left, so the nodes' cores hardly move. The figure is thus the share of the watchers and the scheduler together, in % of a node's samples.

| | load | with | without | gain |
| --- | --- | --- | --- | --- |
| rounds | Firm, 4,000/s in 300 documents | 19.8, 20.1 | 24.0, 24.2 | 4.2 |
| | Firm, 2,000/s in 400, with a node busy from 1,000/s | 19.7, 19.7 | 25.1, 22.5 | 2.8 to 5.4 |
| direct feeds | the first of those | 19.8, 20.1 | 22.2, 21.5 | 2 |
| | the second | 19.7, 19.7 | 21.2, 20.4 | 1 |
| | plain Peak | 35.2, 34.7, 36.0 | 40.1, 39.5, 39.1 | 4.3 |
| | 1,500 watchers of 500 edits/s, in cores a node | 0.85, 0.81 | 1.02, 1.03 | **19%** |

A third run of the first load is left out, since a compiler ran beside it.

**Rounds were deleted, and put back.** The second load has the real Firm's five edits a second for each document, but at most 400 feeds a node. An earlier trial on a quiet machine had found 3 to 5% too.
On [twelve machines](../measurements/a-lost-machine.md), with 2,500 feeds a node, the build without them spent 12 to 18 µs more of 256 on watchers and the scheduler, which is 5 to 7%. That build differed in other ways, so this is no trial of the rounds alone. The figures of 7063c8e8 are without them.
So a busy node of Firm now needs about 4% more CPU, and wakes three goroutines more for an event. The runs' p99 showed no difference, but they had 400 feeds a node, and twelve machines have 2,500.

**Direct feeds stay.** They gain less than 5% at Firm and at Peak, but a fifth of a node that has 500 watchers of one document. There the acknowledgements' p99 was 28 to 41 ms with them, and 62 without.
