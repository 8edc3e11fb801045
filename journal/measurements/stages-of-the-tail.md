# The tail, stage by stage

Status: not in the product. It belongs to [the work that was held back](../decisions/held-back.md).

**Peak still misses both targets, by under a millisecond on a new document and by more on an aged one. Day misses its own by far.** Hot at 50,000 edits/s was not run.

Times are ms above the floor at the worst site, with TLS. The *quiet machine* has 32 cores and ran nothing else. *Eight cores* were part of a crowded host, where only counts and pairs of runs mean much.
Variants took turns, and every run's checks passed.

## Where the time goes

A throwaway build noted the time of each step of every entry, at all three nodes. This is one of six runs of Peak on the quiet machine, from the entry's push to the end of the turn that answers it. Its client's p99 was 7.0.

| stage | p50 | p99 | mean among the slowest 2% |
| --- | --- | --- | --- |
| the link to the voter, with the lab's proxy | 0.45 | 1.62 | 1.13 |
| the voter's loop | 0.10 | 0.70 | 0.48 |
| waiting for the commit before it | 0.10 | 1.09 | 0.54 |
| the commit | 0.38 | 1.16 | 0.80 |
| from there to the vote | 0.05 | 0.98 | 0.41 |
| the link back | 0.45 | 1.70 | 1.44 |
| the author's loop | 0.06 | 0.58 | 0.20 |
| merging, and the rest of that turn | 0.11 | 0.60 | 0.29 |
| **all those** | 2.06 | 5.13 | 5.28 |
| before them: the request's wait for the loop | 0.02 | 0.49 | |
| after them: waking the handler; its write | 0.04; 0.03 | 0.43; 0.22 | |

The load is itself 0.9 ms late at p99. No stage stands out, but one moment did: **in all six runs, half or more of the slowest edits fell within the first job of the history's index**.
It takes 0.4 to 0.6 s, and the sites begin it together. On eight cores every stage was slower for its whole length, so we blame the competition for cores. Sites on machines of their own may feel it less.

## Why an aged document is worse

Not only because of the flood that ages it. After 400,000 edits with the default tail of two minutes, on eight cores, p99 was 27, where new documents had 9 to 22 that hour.
Each node then indexes for 0.9 s and writes an image every 16 s, purges on its loop, and marks a heap that is nearly three times as large.

The image was a regression. Only a huge document was meant to be written in parallel, and that was judged by its parts. Conflicts and scenes had given the contract 81 parts, for 17 groups of leaves.

## What we kept

| change | its own gain | its cost |
| --- | --- | --- |
| An index job that nobody waits for works for 250 µs, and sleeps for 1 ms | Quiet machine: p99 from 6.9, 6.3, 6.4, 6.7, 5.8, 6.8 to **6.5, 5.3, 5.6, 5.8, 5.9, 5.8**. Eight cores: from 6.1, 7.2, 7.7, 5.8, 6.0, 7.6 to 4.7, 6.5, 8.6, 3.7, 3.7, 4.4. | It holds its frozen text about five times as long. A query ends the sleeps, and there are none on a busy or quiet node, or far behind. |
| A feed with 50 watchers pauses for 4 ms, not 5 | Quiet machine: seen, p99, from 11.9, 11.1, 11.4, 11.3, 11.6, 11.3 to **10.3, 10.0, 10.6, 10.1, 10.6, 10.0**. Those runs also had an exact timer, which we did not keep, so expect a few tenths more. | about 0.03 cores |
| An image is written on one core up to 32 groups of leaves | One aged run of each: a node allocated 840 MB in 40 s, not 1,330, and collected 8 times, not 12. | It takes 0.7 to 1 s, not 0.3 to 0.4, so a returning site may have that much more to replay. |
| The room for garbage is at most 1.6 times the live heap | Resident at Peak, on a new document: 165 to 205 MB in one run, from 255 to 300. The fixed 160 MB of [room](../decisions/peak-tail.md) was why it had risen. | None seen: with no such room at all, p99 was 6.4 to 8.5 in five runs and 12.7 in one, against 6.4 to 9.9. An aged contract gets as much as before. |
| Archived IDs leave memory in portions | The loop had stalled for about 3 ms every 2 s. The largest portion is a tenth of a block. Its effect on p99 was not timed alone. | |
| A search skips long leaves, by a second filter of eight-byte sequences, and by a leaf's last bytes | Day at 200 edits/s on a young contract, on eight cores: a node took 0.88, 0.82 and 0.82 times the load's CPU, from 0.89, 0.92 and 0.90. | one more small filter for each long leaf |
| Links and syncs pause from 6,000 entries a second, not 3,500. At Day's 4,100, a pause gathered only two of a site's entries. | Quiet machine: Day's p50 from 12.3, 13.5, 12.0 to 10.9, 10.4, 9.8, and p99 from 48, 34, 47 to 33, 34, 32. **Not timed alone:** that build also had the search, and the first three rows below. | Cores stayed at 3.5. |

## What we did not keep

| option | result |
| --- | --- |
| A beat of 1 ms | Seen fell from 11.6 to 10.5 in the quieter runs, for 0.1 cores. But the acknowledgement's median rose by about 0.2 ms, and that comes first. |
| No steering of the pool after a reservation, and no ticks for past spending while it is ample | Side by side under Day at 200 edits/s: 5% less CPU, 4% less, and 1% more. Too little to change the pool for. |
| Replaces in the express lane | Not timed alone. The lane does not tell a handler that its client has gone, and a replace may search or wait for long. |
| A kernel timer for the feed's pause | Seen was 11.4 to 12.4 in five runs and 16 in one, which is within the noise. |

## `express` still pays

| on eight cores | cores with it | without |
| --- | --- | --- |
| Peak at 1,000 edits/s, side by side | 0.56, 0.61, 0.62 | 0.57, 0.65, 0.66 |
| Hot at 8,000 edits/s, for 4 s, without TLS | 1.15, 1.07, 1.01 | 1.31, 1.11, 1.16 |

It saves about 5% at the first and 10% at the second, so it stays. Peak's p99 was the same. Hot's was 10.7, 9.6 and 7.8 with it, and 14.6, 7.3 and 12.7 without.

## What is left

- With no index at all, Peak's p99 on the quiet machine was 5.8, 5.2, 5.1, 4.5, 5.2 and 5.1. So the index still costs 0.6 ms. Its rows go through the WAL in one commit, and edits' commits then took 4 to 10 ms.
- With every change but the feed's, one aged run of 45 s on eight cores had a p50 of 1.4, a p99 of 9.9, and 400 MB resident. No aged run was made on the quiet machine.
- Day's profile is flat: the loop is 25%, searches and quotations 14, watchers 11 and the collector 6. Within the loop, merging is an eighth, deciding a ninth, and the pool's books and steering a sixth.
  Nothing there would take 3.5 cores to 1.2, and we have not explained its median of 10 ms.
