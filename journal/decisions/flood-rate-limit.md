# A flood is slowed, and no longer stops its document

Status: stands.

## The problem

A text holds every edit of the last two minutes, at about 72 bytes each. With `--memory 1GB` it may weigh 131 MB, so about 1,800,000 edits fill it.
A flood took all of that room as fast as it could, and the document then [refused everything](../measurements/hot-and-overload.md#overload-one-wrong-answer-mended) until the first of those edits had expired, whether or not the flood had ended.
So the real ceiling at that budget is about 13,000 edits a second, which is well under what the CPU can do.

## Options

| option | |
| --- | --- |
| A fixed limit of one window's room for each two minutes | It never stalls, but it sheds short bursts that would fit. Not built. |
| A rate in proportion to the room that is left | On paper it gives up a third of the steady rate, and falls to a quarter of it before the first edits expire. Not built. |
| Limit to the highest rate that could still be kept up, worked out from when the versions expire | Built. It divides a small, noisy difference by a short time, and in a test with a small text it fell from 2,000 a second to 55. |
| **No limit while three quarters of the steady rate could be kept up, and exactly that rate otherwise** | Chosen. Noise in the weight then moves only the moment at which the limit begins. |

The window already notes a version and its time every second, so the rule needs no new record ([`document/inflow.go`](../../internal/core/document/inflow.go)).
It applies only to a document with over 250,000 edits in its last two minutes, so never at Peak.

## What failed

- **One bucket for all three sites was unfair.** Each site counted the others' edits as it applied them, and one site took nothing for 106 s. Each site now has a third of the rate for itself, and the sites took 4,731, 4,748 and 4,744 a second.
- **Memory is freed later than we thought.** With an allowance of 20 s between an edit's expiry and its sweep, one of three runs at 1 GB reached the hard limit and stopped for 3.9 s. It is now 30 s.

## Figures

    quillmesh bench overload --rate 13000 --duration 180s --node-flag=--memory=1GB [--batch 2ms]

That offers 26,000 edits a second, and then 6,500. Each run had an 8-core virtual machine to itself. Memory is the highest that the benchmark read at the end of a phase.

| build | run | least in any 5 s, edits/s | p99 back within 25 ms after | memory, MB | checks |
| --- | --- | --- | --- | --- | --- |
| before | batched, 100 s | 0 | the median edit waited 40 s | 466 | 436 edits were given up |
| 20 s allowance | batched, 100 s | not noted | 0 s | 849 | passed |
| | single | 7,056 | 0 s | 841 | passed |
| | batched | 834 | 0 s | 855 | passed |
| | batched, 150 s, `--rate 5000` and 512 MB | 3,991 | 0 s | 424 | passed |
| | batched, 100 s, `--rate 25000`, so 12,500 afterwards | 7,586 | **never** | 854 | passed |
| 30 s allowance | batched | 6,483 | 0.3 s | 834 | passed |
| | batched | 6,629 | 0.7 s | 837 | passed |
| | batched | 6,702 | 0.3 s | 838 | passed |
| | single | 6,517 | 0 s | 835 | passed |

Nodes hold more memory than in the run before the change, probably because they stay busy, and a busy node gives its collector more room.

## What remains

- The rate that is always left is about 9,000 a second at 1 GB, and about 6,500 while a burst is expiring, because text that is not yet swept makes each edit look heavier.
  A load above that is still shed after a flood. So "back to normal in 5 s" holds at half of the ceiling *that the memory allows*, and not at half of the CPU's.
- The limit is for the document, and not for each client. A typist beside a flood is refused as often as the flood is.
