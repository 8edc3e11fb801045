# The pool: moving quota ahead of demand

Status: stands.

**The problem.** A day starts with 1/192 of the pool in each account: 78,125 of 15,000,000 tokens, which lasts Peak's busiest site 0.4 s. And at the end all accounts must run dry
together, or edits wait while tokens lie elsewhere. Nothing here bears on safety.

## The policy

Every account posts its quota and its spending rate (averaged over a second). From the board each works out the same *target*: a reserve (an eighth of the pool, spread
evenly, falling to nothing in the last 3 s) plus its rate times the pool's runway, at most 20 s. Below 70% of that it asks those who are above theirs. So nothing moves when the limit is huge.

We pull rather than push. Both take one round trip (a report and a give, or an ask and a give), but 191 givers acting on the same old report would overshoot, and one asker knows what it has asked for. Push was not built.

An account whose requests wait has a *ticket*, the time that they began to. It may press anyone with a later ticket or none, so the oldest gathers what it needs and two large edits cannot each hold half for ever.

## Figures

In virtual time on the standard links, edits of 20 to 340 tokens (`go test ./internal/core/pool -run RunsDry -v -full`). None overspent.

| load | limit | left | first 429 at | waited, of all | of the last edits | asks |
| --- | --- | --- | --- | --- | --- | --- |
| Peak, even | 15 M | 1 | 100.000% | 0.00% | 0.1% of 1,000 | 1,786 |
| Peak, 80% at the farthest site | 15 M | 19 | 99.999% | 0.00% | 0.4% of 1,000 | 1,706 |
| Peak, all at the farthest site | 15 M | 0 | 100.000% | 0.00% | 0.0% of 1,000 | 1,505 |
| Peak, 80% at the farthest site | 1.5 M | 11 | 99.984% | 1.58% | 0.1% of 1,000 | 772 |
| 100,000 edits/s, Zipf over 64 shards | 500 M | 5 | 100.000% | 0.02% | 0.6% of the last 1% | 30,984 |

One edit that costs the whole pool waits one round trip; just after a site is lost, 1.5 to 1.8 s, of which 1.2 s is noticing. All 192 reports together take 7 KB at Peak and 14 KB under Zipf.

## What was tried

The hard case is many accounts with little traffic each: 10,000 edits/s over all 192, where the last 1,000 edits are the last tenth of a second and chance alone leaves an account a few edits short.
The share of those that waited, as a mean of five seeds unless marked:

| change | waited | kept? |
| --- | --- | --- |
| first policy | 26% (one seed) | |
| a giver keeps what it would spend before its gift could arrive | 17.7% | yes |
| average the rate over 2 s | 16.5% (one seed, from 17.5%) | no: slower at the start |
| ask at 85% of the target, not 70% | 16.4% | no: 60% more entries |
| allow for the reports' age by counting 0.1 s of spending *less* | 22% (one seed), and Peak went from 0.1% to 15% | no |
| keep that much from askers who only look ahead, too | 11.4% | yes |
| add 0.25 s to the runway | 9.5% | yes |
| count 0.4 s of spending *more* | 6.1% | no: refused edits waited up to 2.9 s |

Our wrong guess was the fifth row. Old reports overstate the pool, and correcting for that seemed plainly right. But an account that underrates the runway gives away what it is about to need, while one that overrates it only keeps what it has.
That case still sits at the edge of "nine in ten" (10.4% in the worst of the five seeds), and the edits that are refused at its very end wait up to 2 s while the dust is gathered.

Two more came from scenarios. Lowering the limit from 10^12 to 1.5 M under Peak took 2.6 s and made 60% of edits wait, because it pressed the busy accounts like any other; pressing idle ones first made that 0.27 s and none.
And after a site was lost an asker kept counting on its asks to that site: 2.7 s for the whole pool, now 1.5 s.

**Known weakness.** A lone client that goes round 15 accounts with a pool of a hundred or so edits waits a round trip for nearly every edit, since each account's rate is forgotten before its next turn. Going round one document's three sites, 1 to 4% wait.

## On real processes

One run of `quillmesh bench dry-pool` (Peak, 15 M), on a busy shared machine: 0 over, 14,999,995 spent, the first 429 at 99.94%, the agents' last edits at p90 floor + 3.9 ms, refusals at p99 3.0 ms,
and editors' p99 floor + 11 ms during the last tokens against + 18 ms before them. The Firm mix at 2,000 edits/s on two nodes a site spent 4,999,948 of 5,000,000.
With a site cut off, killed or paused a moment before, one edit for all that was left was acknowledged in 1.8 to 2.0 s.

They also showed something that even links had hidden: an edit for the whole pool often took two rounds (0.6 to 0.9 s). Accounts that had just given everything refilled their reserve from
those that the ask had not reached yet. With jitter, virtual time showed the same. An idle account now waits for the round to end before it refills.
