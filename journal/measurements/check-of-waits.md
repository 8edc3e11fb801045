# An independent check of silent nodes, slow disks and the cost of an override

It was made on three crowded cores, so it says nothing of speed.

## Found, and fixed

| | how |
| --- | --- |
| [A neighbour inherited from a hung host](../bugs/0.4/hung-host.md) beside a retired site, and acknowledged edits were lost | the model, and then the simulator |
| [An override was called free](../decisions/cost-of-an-override.md) though a neighbour had taken over, and had since lost its disk | the simulator, with node groups: each of 3 seeds with that fault |
| Clients [gave up an answer midway](../decisions/silent-nodes.md) for a quicker node. That broke off a backup | by reading, and then with mock nodes |
| `verify reviews --faults slow-disk` drew no fault, and passed. `verify calls` had the same gap | its report said "0 faults" |

## Tried, and sound

| | |
| --- | --- |
| Syncs of 0.45 to 1 s came and went at one node, two, or all, on three nodes and on five. 30 writers sent merged, guarded and suggested edits, once each, on a small pool | No edit was applied or charged twice, none that was refused was applied, and at most one guarded edit won on any base. The slowest answer took 4.0 s. |
| `verify` with slow and hung disks, 40 s at 400 edits/s, half in batches | Every promise held, with time limits not judged. |
| `verify reviews` with 8 slow disks in 40 s | Every promise held. |
| 103 pastes of 2 MB in 30 s, beside six busy loops | None of 573 looks found a disk graded slow, or a node not prompt. The disk was a quick one, and no long compaction was forced. |
| Yielding | By reading only. It is a claim like any other to the model. A neighbour could inherit just after a yield had timed out, which the first fix ends too. |
| `/readyz?prompt=true` at the oldest node of an upgrade | 200, as without the parameter. |

Hopping under overload, and leaked threads or timers, were only read for.

## Two tests that had been changed

- The script for a slow disk beside a sound neighbour now also takes `slow_disk` in `status` as proof of its set-up. It is as strict: it still fails the build from before the fix, and refuses one without disk faults.
- The simulator's operator refilled a copy on `ErrErasedAhead`. That was less strict, since it took the replica's word in any run. It now wants a run that erases, and a disk that records the hearsay.
  On the build where seed 19 met that error, it still passes. On today's its timing has moved, and it stops no replica. Even then it stopped a learner, so we know of no seed that reaches the refill itself.
