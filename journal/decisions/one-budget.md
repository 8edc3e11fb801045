# One budget for all work that can wait

Status: stands. It replaces the yielding of [warming in turns](warming-in-turns.md), and the measure of [starved nodes](starved-nodes.md).

## The problem

On twelve machines at 50,000 edits/s, a takeover took its neighbours' last cores, and edits waited for up to 38 s. An independent check traced that.
Cold texts were copied unpaced, and every chunk cost two looks at the disk. Warming, the one work that relieves a node, got a single turn just when the node was late. The heap tripled at the same moment.
History, indexes and backups each gave way by a rule of their own, and nothing bounded their sum.

## The design

**The law** (`core/spare`): each kind of work always gets its least share of the cores. Beyond that it gets only the surplus that the kinds before it leave.

| in order | least share | what a piece is counted as |
| --- | --- | --- |
| warming | 1/4 | the load's expected time, up to 80 ms; half of the cores may be loading |
| texts that nobody has asked for | 1/32 | 200 µs a document, 20 a chunk, and 35 ns a byte |
| history | 1/64 | the same |
| ledgers | 1/64 | 2 µs a row |
| the index of history | 1/64 | its job's processor time |
| bases of backups, between the regular segments | 1/64 | the time to cut a segment |

- Every 50 ms the node reads from the runtime how long its goroutines have waited for a core. Above a mean of 0.7 ms the surplus halves. Below that it grows, to half of the cores in 2 s.
  It is at most an eighth while it is not all used, or a node of another site is late. A node with no edits and no late donor holds nothing back.
- A node is starved from a lasting 1.4 ms of the same measure. The late timer that it went by before read about 0.4 ms plus 2.3 times that, so the threshold is where it was.
- The disk is asked for a document's chunks in one scan, which ends after 16 keys for each chunk. A shard that began empty so costs two looks a document.
- A busy node has three times its live heap for garbage all the time, up to a fifth of its limit. Being starved adds nothing to that.

**Outside the budget.** Commits are shipped to the backup on time whatever the load, and each regular segment carries some of a base. A site that returns on its own nodes copies at full speed, as before.
The index of words keeps its own share, which is 0.5% of a core on a working node, and so below any share here. The index of history still leaves long replays for a quiet node, since they cost memory and may never be needed.
Searches and streams of events have clients waiting, so their turnstile stays. Pebble's compactions are counted only in the prices.

## The options

| | |
| --- | --- |
| Hold history back for 45 s after a takeover, as the prototype did | A timer knows nothing of the need, and the full copy was unfinished at 43 s. Not built. |
| Strict priority, with no least shares | A node that is late for its cold texts would never warm them. One prototype never recovered so. |
| A class of jobs with one core | Most of a copy's cost is not in its jobs, and a queued job cannot be promoted when a client asks for its text. |
| No look at the disk at all for a shard that began empty | A second snapshot, a retry and a text's own tail all leave chunks there, which would cross the line twice. The scan is exact, and keeps no state. |
| A takeover before 2 s of silence | Not changed. The longest waits come before it, from dialling, and after it, from collections. A needless takeover costs what this page describes. |
| Begin each collection with a quarter of the room left, so that requests need not help to mark | Built, and [kept as a patch](one-budget-early-collections.patch): see below. |

## What it gains

Twelve machines, 50,000 edits/s, security on. The hosts stole up to 1.5 cores of a node. **Each figure is one run,** so this ranks only the large differences.
Every answer, text and watcher was checked, and the ledgers were not. The second run of the budget has the prices above, a third more room, and the early collections. The first had prices about a third lower.

| | 8a5f5ec9 | the budget alone | again |
| --- | --- | --- | --- |
| no fault: the median second's p99, above the floor, ms | 204 | 113 | 99-143 |
| collections a minute; resident GB | 13; 2.4 | 6; 3.6 | 4 to 5; 4.1 |
| power cut, seconds 3-43: longest edit at its site, s | **2.3** | 4.8 | 3.7 |
| edits over 1 s there | 14,900 | 15,800 | 6,000 |
| the neighbours' full copies, s after the cut | 13, 16, 25 | 19, 24, 33 | 15, 18, 29 |
| freeze, seconds 3-43: longest edit at its site; elsewhere, s | 17.5; 7.2 | 2.2; 1.2 | |
| edits over 1 s there | 164,000 | 3,200 | |
| the neighbours' full copies, s | 33, 36, 43 | 14, 23, 31 | |
| the most that a neighbour's resident memory grew, GB | 5.5 | 1.6 | 2.6 |
| texts warmed a second by a starved neighbour | 1 to 15 | 10 to 200 | 16 to 170 |
| looking for chunks on the disk, cores | 0.24 | 0.07 | |

So the collapse did not come again, and **a takeover that would not have collapsed is no better.** The parts were not timed by themselves, but for the last two rows and the first two, which are the heap's.

**What is left is not work that can wait.** In the first run, the longest waits at the slowest neighbour each began with a collection, which takes 1.5 to 2 s of CPU in half a second. Clients then dial 1,400 to 1,900 times a second, and the handshakes keep the node late for up to 4 s more.
That also happens with no takeover near: the second run's longest edit, 5.0 s, was at another site.

**Early collections** were switched on and off every 30 s of one run. The median second's p99 was 143, 119, 120, 153 and 145 ms with them, and 99, 131, 156 and 171 without. Requests still did a third of the marking at the end. We had expected none.

**On four cores** nothing collapses, and the load is as starved as the nodes: a freeze at 1,200 edits/s gave 1,145 ms before and 1,050 after.

## What it costs

- A busy node has about half as much resident memory again, within `--memory`.
- A full copy takes up to a third longer where the neighbours had cores for it, and less where they had none.
- On a node that stays short of cores, the index of history gets a 64th of them, where it had half a core or a whole one. A flood there outruns it sooner (`known-31`).
- Among twelve machines some node of another site is nearly always late, so the surplus was seldom above an eighth.
