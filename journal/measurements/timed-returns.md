# Promise 2, timed on the fixed code

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

**The 3 seconds are often missed, and nearly always over real TCP.** Every return gave the same text as another site. This page has every run.

## How it was run

Three nodes and the load shared eight cores of one virtual machine, with TLS, the standard delays, and 25 MB/s into each site. Northmoor, the farthest, returned.
A time runs from its start, or from the reset, until a client had read the whole contract there, not stale. A reset came at a random moment of the first 2 s.

These things were not as they should be:

- **The cores were not quiet.** Nothing else of ours ran on them, but the host took about a fifth of their time, and up to two fifths. So the times are high, by an amount that we do not know.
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

The next two runs had the default tail, [the fixes for resets](../bugs/0.2/reset-return.md), and a few lines of tracing. Their first returns took 3.46 and 3.97 s.

| with those fixes | seconds | over 3 |
| --- | --- | --- |
| stale | 2.69, 3.15, 2.99, 2.56, 3.33, 3.22, 3.19, 3.15, 3.90, 9.55 | 7 |
| wiped | 2.75, 6.27, 2.66, 2.55, 3.02, 2.61, 2.58, 3.18, 2.90, 3.05 | 4 |
| stale, from a reset | 5.47, 3.00, 2.94, 2.93, 3.22, 3.12, 3.24, 2.71, 3.26, 5.78 | 7 |
| wiped, from a reset | 8.42, 0.42, 1.28, 3.11, 3.55, 2.99, 3.05, 4.35, 6.71, 3.01 | 7 |

**The worst of those were the lab's doing.** In the two that we traced, the text was loaded, and the site stayed stale until its history had been copied.
The lab's bottleneck gave each write a turn, however small. So a connection with many small messages fell ever further behind the 32 that carried chunks. A turn is now for up to 64 KB of whatever is due.

| and with the lab mended | seconds | over 3 |
| --- | --- | --- |
| stale | 2.63, 3.27, 2.94, 2.69, 2.61, 3.16, 2.69, 2.84, 3.52, 3.34 | 4 |
| wiped | 3.08, 2.38, 2.58, 3.25, 3.07, 2.72, 2.58, 3.32, 3.15, 2.85 | 5 |
| stale, from a reset | 0.65, 2.40, 2.48, 3.20, 2.64, 3.08, 3.81, 3.36, 3.01, 3.54 | 6 |
| wiped, from a reset | 3.54, 3.39, 3.19, 2.42, 0.53, 3.09, 3.06, 2.61, 2.89, 2.98 | 5 |

So on these cores half of the returns are late, by up to a second.

## Over real TCP

Each node had a network namespace. A small program joined their TUN devices, with packets of 1,500 bytes, the same delays and rate, and a queue of 200 ms, which overflowed at times. A reset closed all of Northmoor's connections to the others.

| seconds | stale | wiped | stale, from a reset | wiped, from a reset |
| --- | --- | --- | --- | --- |
| Peak, 260,000 to 570,000 edits old, d370568 | 3.86, 5.12, 5.46, 4.47 | 3.32, 5.07, 4.02, 3.98 | 4.58, 4.13, 4.36, 5.14 | 3.10, 4.74, 3.51, 6.76 |
| the same contract, with the fixes for resets | 4.27, 3.89, 3.93, 3.90, 3.98, 4.21 | 4.06, 3.78, 4.28, 5.71, 4.88, 5.02 | 5.93, 4.79, 5.09, 5.94, 4.43, 5.10 | 4.80, 4.45, 3.30, 4.02, 4.44, 5.36 |
| Day at 700 edits/s, d370568; the cores were full | 8.73, 11.59 | 9.24, 13.35 | 12.43, 7.63 | 11.71, 10.93 |
| the same, with the load paused from the start | 6.82, 5.72 | 5.00, 5.40 | 5.38, 5.85 | 6.57, 6.30 |

Day had its 201 documents, a contract of 3.4 to 3.5 MB, and 500 cold documents. The stale disk was only 2 to 7 minutes old. One earlier return, a minute behind and with no load, took 4.12 s.
Returns were 5 or 6 s apart, so a donor could still have chunks queued for the process before. One trace shows that.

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
[More frequent images](../decisions/conflicts.md#on-real-nodes) were tried before, and shorten only the last step.
A cure would have the donor send the newest text first, for plain reads, and the versions afterwards. That needs a new message and a second kind of text, and was [tried later](#a-last-attempt).

Returns with a reset did wait for timers. [Three such waits are gone](../bugs/0.2/reset-return.md), but **over real TCP the totals show no gain**.
After a reset the snapshot still took up to 1.8 s from the link's return, and the chunks up to 2.6. We did not trace why.

## A last attempt

These runs had eight cores to themselves, though the rest of the machine was busy. The load, delays, rate and TLS were as above. Times are in seconds.
"Before" is 1863579b; over TCP it also had the first part of the fix of [narrow-return-1](../bugs/0.2/narrow-return-1.md). "After" has all of that, and writes images sooner while a site is away.

On the lab's links, with `--behind 260000`:

| | stale | wiped | stale, from a reset | wiped, from a reset | over 3 |
| --- | --- | --- | --- | --- | --- |
| before | 3.35, 2.50, 2.45 | 3.08, 2.32, 2.65 | 3.21, 2.65, 2.56 | 3.37, 2.79, 0.28 | 4 of 12 |
| after | 2.44, 2.16, 2.17, 2.17, 2.39 | 2.05, 2.21, 2.19, 2.35, 2.65 | 2.41, 2.42, 2.47, 2.04, 3.09 | 3.35, 0.31, 2.65, 2.64, 2.44 | 2 of 20 |

The very first return of each run took 2.61 and 3.34. The second of those shared its cores with a long test.

Over real TCP, on one contract that grew from 340,000 to about 3,400,000 edits old. Its image had 17 to 27 MB, and was larger for a while after the other two sites were given a new build.

| | stale | wiped | stale, from a reset | wiped, from a reset |
| --- | --- | --- | --- | --- |
| before | 3.73, 3.41 | 3.79, 3.51, 3.48 | 4.80 | 3.47 |
| tried: quicker dials after a reset | | 3.44 | 3.40, 3.38 | 4.39, 4.54, 3.68 |
| tried: that, and at most 192 KB in flight on a connection | 3.56 | 4.45, 3.93 | | 3.17 |
| **after** | 3.44, 3.44 | 3.14, 3.59 | 3.54, 3.48 | 4.58, 3.69 |
| **after**, with the load paused from the start | 3.42 | 3.03, 2.95 | | |
| tried: that build, with the text first | 2.88, 3.64 | 2.77, 3.11 | 3.37, 4.02 | 3.24, 3.49 |
| the same, with the load paused from the start | 2.20 | 1.70, 1.74 | | |

Without a reset the snapshot was installed after 1.1 to 1.8 s, and the replica served after 1.6 to 2.2. The copy took 1.1 to 2.0 s, and decoding about 0.3.

**The replay is shorter.** It had been of 6,000 to 58,000 edits, and took up to 1.4 s. With the new images it was of 4,000 to 15,000, and took 0.1 to 0.45 s. That is enough for most returns on the lab's links, and not over TCP.

**Two changes to the links gained nothing that we could show,** and were taken back. One dialled bulk connections beside the control connection after a reset, and took waiting chunks back from a relay that had been reset too.
Chunks still went through the relay. The other ended the losses in the queue, but the copy took 1.1 to 2.0 s all the same.

**The text first keeps the promise when edits pause, and is not in the code.** The prototype worked like this:

1. A read that is refused at a start has the node fetch that document's newest plain text from another site. It was 1.2 MB, compressed, and came at about the same time as the snapshot.
2. Once the replica serves, it names its own version and staleness, though it lacks the text.
3. The node asks the other site for the difference to exactly that version, and answers with the result. The site's own text wins if it is ready first.

Every text was the same as another site's. While edits went on, each difference waited behind the image's chunks, and the text was about a second old when it came. So only 2 of 8 returns were in time.
The prototype knew one document by name. It did not choose among wanted documents, count its memory, or drop its text after an erasure or an override. Nor did it help edits, watches, or a site that was only cut off.
Each of those is a way to a wrong answer or a flooded link, and there was no time left to build them and have them checked.

## A secure load that acknowledged almost nothing

This had been seen once, and it is real. With its defaults and `--secure`, `bench catch-up` had 15,677 edits in flight after 5 s of Peak, and acknowledged none. The links between its nodes went up and down. It recovered by itself within 20 s.
The load opens a connection for every edit that finds none idle. So one slow moment brings thousands of TLS handshakes, on the cores that also run the nodes and their links.
With `--batch 10ms --connections 200` it did not happen. We took no profile, and did not try a load on a machine of its own.

## Not run

- Day's outage of 30 minutes, or of 3,600,000 edits. With one site away, Day at its full rate filled the eight cores, and two thirds of its edits went unacknowledged.
- Ten returns of each kind over real TCP, or under Day.
- An hour of Day, and 20 minutes of it at 1 GB.
