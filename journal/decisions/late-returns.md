# Late returns: after a slow spell, and after many restarts

Status: stands.

**The problem.** With one node a site, [the check](../measurements/release-check.md) twice saw a site come back late: still stale 3 s after its slow links had healed (finding 19),
and ready only 3.3 s after a start (finding 16). Each was one case among hundreds of faults.

**Making them common.** A small program on `internal/lab` ran the check's load with TLS, brought one kind of fault on one site for 1 to 8 s, and polled that site every 20 ms once it had ended.
A trace of the large document's shard and of each link's lanes said where the slowest trials had waited. Seven of the first 48 slow spells broke the promise.

## After a slow spell

Our guess was a patience learned from slow round trips, or a meeting begun on slow links. The simulator said no: in 7,000 returns from every kind of trouble, none was stale for 2 s, and none from a link's fault for 1 s.
It lets messages overtake each other, and has no lanes. The causes were nearly all in the links (94ef9a3, 567af86).

| cause | cure | test |
| --- | --- | --- |
| **Lanes dialled during the spell held all 32 places.** Their handshakes went on for seconds after it, so a fetch of 300 kB took 0.85 to 1.45 s on a link of 40 to 80 ms. | A link that mends writes those dials off, and dials again. | `TestLanesDialledIntoACutAreDialledAgain` |
| **A slow trunk looks well.** It speaks all the time, but after the heal new bytes wait behind the old, for as long as the spell's delay. | From a round trip of 1 s a link dials as if it were cut, and prefers a quicker trunk. Most dials give up after 2 s, so on a link that stays slow few complete. | `TestSlowTrunkMakesWayForAQuickOne` |
| **Suspect lanes made way one a tick.** The limit of 96 binds only a node's own dials, so a link had 128, and a fetch waited 1.3 s for room. [The earlier cure](staying-fresh.md#the-one-that-was-not-the-protocol) had assumed one too many. | As many go as must. | `TestAnyNumberOfSuspectLanesMakeWay` |
| A fetch that had left on the slow trunk was awaited for 700 ms. | It is sent again when its donor becomes timely. | story `fetch-on-a-mended-link` |
| A donor ignores a fetch that crosses its large message, and the asker waited 700 ms for that too. | The large message ends the wait. | `TestALargeMessageFromTheDonor…` |

Seconds from the heal, at Peak on one otherwise idle machine of 8 cores, with the same draws before and after. *Fresh* is the last stale answer about the text or the pool.

| fault | | trials | fresh: median, 90%, worst | first acknowledgement: median, worst | stale after 3 s |
| --- | --- | --- | --- | --- | --- |
| slower by 0.3 to 3 s | before | 48 | 1.63, 3.15, 3.56 | 1.73, 3.98 | 7 |
| | after | 50 | 0.94, 1.23, 1.76 | 1.21, 1.94 | 0 |
| cut, one way, flapping or paused | before | 48 | 0.69, 1.31, 2.08 | 1.00, 2.55 | 0 |
| | after | 48 | 0.59, 1.08, 1.31 | 1.01, 1.78 | 0 |

With other draws, at dbfff12: 22 slow spells were fresh within 1.38 s, and 43 of the other faults within 1.34 s.

## The start of 3.3 s

We blamed the very large edits, as [last time](large-starts.md). But with three pasters and snapshots of up to 16 MB, 42 starts (of one site, of an empty one, or of all) took 1.5 s at the median and 2.63 at worst.
The finding's run also had eight ID clashes a second, and many restarts. Its record is gone, but that load showed three causes.

1. **Each restart lengthened the next** (dbfff12). A start that found a checkpoint overdue took it at once, before it had replayed the log, and then counted that log as saved.
   A node that restarted before another 4 MB had been logged so never saved anything new. After six minutes a start replayed 140,000 entries, and took 3.3 s on a crowded machine. The checkpoint now follows the replay (`TestALongLogIsReplayedOnlyOnce`).
2. **A site that had held up a meeting stayed shunned** for as long as the other two kept meeting over clashes, while its own calls met cards that had changed. One that is out, timely and not saving its card is now invited (80ada64, story `return-amid-clashes`).
3. **A fetch chased the epoch** (635de99). If its donor had met meanwhile it got no entries, and nor might the next. It now says what is committed, which holds in any later epoch (story `fetch-across-a-meeting`).
   After a meeting, a donor could also take a fetch for one that had crossed its last large answer, and ignore it.

In the simulator, at eight clashes a second, of 2,800 returns from every kind of trouble:

| | no acknowledgement within 3 s | worst after a crash | healthy sites stalled for 2 s, of 3,000 vigils at six clashes a second |
| --- | --- | --- | --- |
| before | 16 | 2.60 s | 99 |
| a shun is not prolonged for a site that is out (not kept) | 2 | 2.05 | 99 |
| it ends 0.4 s after it began, if the site is well (not kept) | 2 | 2.05 | not run |
| it ends as soon as the site is well | 1 | 2.05 | 92 |
| and the fetch's cures | 0 | 1.80 | not run |

On real processes the second cure alone showed no gain, which is how we came to trace the first.
These are six minutes of restarts of one site, with two pasters, eight clashes a second and 1,000 edits/s, on 8 cores.
"Before" has the links' cures and none of these three.

| | starts | ready: median, 90%, worst | over 3 s |
| --- | --- | --- | --- |
| before, beside the next row's cluster | 53 | 1.76, 3.89, 4.94 | 13 |
| after, beside the row above (by the end 11 to 25% idle, and up to 11% steal) | 54 | 1.60, 3.22, 3.56 | **8** |
| after, alone for the first three and a half minutes | 33 | worst 1.78 | 0 |
| the rest of that run, partly beside another check (down to 7% idle) | 22 | worst 3.28 | **2** |

**So it is better, and not cured on a crowded machine.** The late starts that we traced spent 1.3 to 2.0 s reading the log and decoding the document, and 0.9 to 1.7 s replaying about 35,000 entries.
We have no figure for a quiet machine after more than three and a half minutes of this load.

## Was it a step back?

The check of cc26f7a then saw starts of 3.1 to 3.5 s after all sites had stopped at once, which the check before had not. We suspected the checkpoint that now follows the replay, and the new choices of whom to leave out of a meeting.
The simulator cleared the second: 500 such restarts amid clashes took 0.65 s at the median and 1.04 at worst, against 0.72 and 1.19 before. For the first we ran three builds in turn, on each of three quiet 8-core machines:

    quillmesh verify --seed 77 --faults stop-all,kill-all --longest-fault 3s --secure --mixed-connections --nodes 2 --docs 40 --clashes 2 --duration 110s

| slowest of about 20 starts of all six nodes, s | first machine | second | third |
| --- | --- | --- | --- |
| e527760, before these changes | 1.95 | 3.65 | 1.61 |
| cc26f7a | 1.59 | 2.95 | 2.06 |
| cc26f7a with no checkpoint in a replica's first 5 s (not kept) | 2.05 | 3.89 | 3.95 |

**We could not show a step back**, though so few runs cannot rule one out, and our cure was worse than no cure. In every build a start takes 1.1 s at first and grows as the run goes on, most where checkpoints are rarest.
So we blamed the logs: every shard, however small its documents, keeps up to 4 MB to replay, and here six nodes do that on the same eight cores.

### The loser: a shorter log

d187e54 checkpoints once the log is twice the size of the changed documents, from 128 kB on. The same command for 200 s, in both orders, on two machines; and `bench` three times each, alternately, on a third:

| | cc26f7a | a shorter log |
| --- | --- | --- |
| starts over 3 s | 9 of 28; 4 of 33 | 6 of 31; 3 of 33 |
| the slowest, s | 5.4; 3.8 | 3.5; 3.2 |
| Peak, p99 in ms (the third run of the shorter log was not read) | 4.3; 4.0; 2.9 | 2.8; 9.4 |
| a tenth of Firm on one node a site, p99 in ms | 97; 95; 75 | 161; 114; 72 |

It trims the worst, cures nothing, and may cost Firm, so the next commit removes it. Starts still grow with the run, **so replay is not the main cause**.
What else grows is each document's window of 250,000 edits, which a start must decode, and the crowd of clients that return at once. Profile one such start before trying anything else.

## What remains

- A start still decodes the document and replays up to 4 MB of log, and a snapshot still grows with what was deleted. The 2.63 s above was all three sites at once, with 15 MB, before these changes; [that limit](../../docs/limits.md) stands.
  A log counts towards a checkpoint by its bytes, though an edit of many patches costs more to replay; and the log is read before the decoding begins, not beside it. Neither was tried.
- A site that adopts an epoch just as its donor leaves it may not learn what was committed, and then waits 700 ms for a fetch that the donor ignores. We saw that once.
- A site whose disk was slow is the latest in the simulator, at 2.8 s amid clashes: syncs that began slow still take up to 2 s.
- On a shared machine with more than twice as much to run as it had cores, a return took 4.0 s, half of it to apply 7,000 entries. No protocol cures that.
- A link that stays slow is not routed round, even if the way by the third site is quicker.
