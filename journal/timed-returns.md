# Promise 2, timed on the fixed code

**The 3 seconds are often missed, and always were over real TCP.** Every return gave the same text as another site. This page has every run.

## How it was run

Three nodes and the load shared eight cores of one virtual machine, with TLS, the standard delays, and 25 MB/s into each site. Northmoor, the farthest, returned.
A time runs from its start, or from the reset, until a client had read the whole contract there, not stale. A reset came at a random moment of the first 2 s.

These things were not as they should be:

- **The cores were not quiet.** Nothing else of ours ran on them, but the host took a fifth to a third of their time in most returns. So the times are high, by an amount that we do not know.
- Edits went on during the returns, unless a row says otherwise. Promise 2 lets them pause.
- Each stale return after the first began from a copy of the same old disk.
- One credential made all edits. Peak's came in batches of 10 ms, and there were 3 or 6 watchers, not 150.

## Peak, on the lab's links

    quillmesh bench catch-up --secure --bandwidth 25000000 --again 10 --batch 10ms --connections 200 --watchers 3

The contract had 3.3 MB, and the stale disk had missed 3,600,000 edits.

| d370568 | seconds | over 3 |
| --- | --- | --- |
| stale | 11.81, 3.27, 2.67, 2.71, 6.69, 2.72, 3.48, 2.44, 2.66, 4.72 | 5 |
| wiped | 3.01, 2.57, 2.83, 2.60, 3.07, 3.31, 3.13, 5.41, 3.13, 2.84 | 6 |
| stale, from a reset | 2.76, 3.39, 6.49, 3.01, 3.03, 3.76, 3.81, 4.72, 2.59, 2.85 | 7 |
| wiped, from a reset | 2.62, 3.63, 3.58, 3.52, 3.43, 3.04, 5.76, 4.01, 2.67, 2.78 | 7 |

That run had `--age-tail 30s`, which was a mistake. Its very first return came 40 s after a flood of 14,000 edits/s, whose versions were all still usable. It copied 393 MB, and took **57 s**. The 11.81 s came soon after.
Promise 2 is for 2,000 edits/s, so those two do not break it.

## Over real TCP

Each node had a network namespace. A small program joined their TUN devices, with packets of 1,500 bytes, the same delays and rate, and a queue of 200 ms, which overflowed at times. A reset closed all of Northmoor's connections to the others.

| seconds | stale | wiped | stale, from a reset | wiped, from a reset |
| --- | --- | --- | --- | --- |
| Peak, 260,000 to 570,000 edits old, d370568 | 3.86, 5.12, 5.46, 4.47 | 3.32, 5.07, 4.02, 3.98 | 4.58, 4.13, 4.36, 5.14 | 3.10, 4.74, 3.51, 6.76 |
| Day at 700 edits/s, d370568; the cores were full | 8.73, 11.59 | 9.24, 13.35 | 12.43, 7.63 | 11.71, 10.93 |
| the same, with the load paused from the start | 6.82, 5.72 | 5.00, 5.40 | 5.38, 5.85 | 6.57, 6.30 |

Day had its 201 documents, a contract of 3.4 to 3.5 MB, and 500 cold documents. The stale disk was only 2 to 7 minutes old. One earlier return, a minute behind and with no load, took 4.12 s.

## Where the time goes

Seconds from the start, in one traced return of each load over real TCP:

| | Peak (3.86 s) | Day, paused (5.72 s) |
| --- | --- | --- |
| the first link is up | 0.57 | 0.54 |
| the snapshot is asked for | 0.82 | 0.79 |
| it is installed, and the text is asked for | 1.56 | 1.99 |
| the text's chunks are here | 2.78, for 20 MB | 3.56, for 31 MB |
| the image is decoded | 3.18 | 4.64 |
| 21,000 later edits are replayed | 3.73 | 5.57 |

No step waits for a timer. **On such a link, the copy alone ends too late**, however quick the cores are: an image has 250,000 old versions, and is six to nine times the size of its text.
[More frequent images](conflicts.md#on-real-nodes) were tried before, and shorten only the last step.
A cure would have the donor send the newest text first, for plain reads, and the versions afterwards. That needs a new message and a second kind of text, and was not tried.

Returns with a reset did wait for timers. [Those waits are gone](bugs/reset-return.md).

## A secure load that acknowledged almost nothing

This had been seen once, and it is real. With its defaults and `--secure`, `bench catch-up` had 15,677 edits in flight after 5 s of Peak, and acknowledged none. The links between its nodes went up and down. It recovered by itself within 20 s.
The load opens a connection for every edit that finds none idle. So one slow moment brings thousands of TLS handshakes, on the cores that also run the nodes and their links.
With `--batch 10ms --connections 200` it did not happen. We took no profile, and did not try a load on a machine of its own.

## Not run

- Day's outage of 30 minutes, or of 3,600,000 edits. With one site away, Day at its full rate filled the eight cores, and two thirds of its edits went unacknowledged.
- Ten returns of each kind over real TCP, or under Day.
- An hour of Day, and 20 minutes of it at 1 GB.
