# One queue for the tests

Status: stands.

**The problem.** CI took 30 minutes on 32 cores, and must take 12. Its stages waited for each other: computing, then browsers, loaded tests and clusters in turn, then the long tests.
Each of those had eight cores, so four ran at once, though most of them sleep. Yet we cannot just run everything at once: a starved node loses its links, and some tests judge a promised time limit.

**What there is to run.** A first run measured every job. The whole is about 12,500 seconds of CPU, which is 6.5 minutes of 32 cores. The two longest tests take 7 and 6.6 minutes, and must start first.

| option | figure | verdict |
| --- | --- | --- |
| The old stages, with more jobs at once | not run | Each stage still ends with one slow package on an idle machine. |
| Every job on cores of its own | not run | A cluster uses 0.2 to 1 core on average, in bursts. Two cores each would cost more than the 12 minutes hold. |
| One queue, with four quiet cores for every long test and no durations | 355 of 360 jobs after 15.8 minutes | It declared 27,000 core-seconds and used 11,800. |
| **One queue, with quiet cores only where time is judged** | 378 of 391 jobs after 15.8 minutes, while other work took about seven of the cores | Chosen. |

## How it works

- **A job is pinned to a row of cores, and declares how many of them it keeps busy.** A quiet job declares them all. Others share a row of eight, so that their bursts even out.
  Jobs that only compute run at low priority, and declare three quarters of what they use, since they take up the time in which clusters sleep.
- **Every job believes that it has eight processors**, as the long tests did before. A node sizes its queues by that number, so with `GOMAXPROCS` at two a memory test would have been easier. Short tests used to see all 32.
- **A job that must wait reserves the cores that it can have soonest.** At first only the longest waiting job did. Narrow jobs then took every other gap, and the simulator and `verify` were left for the end.
- **Durations only order and batch.** Cores are declared by hand. Had they followed the recorded use, a stale record could starve a test.
- **Tests of one package are batched to about 30 s**, since a process under the race detector takes a second to end. That splits `conformance` and `api` across processes, and no process comes near its limit of descriptors.
  Ports need nothing new: a lab claims its block by listening on it.
- **The programs are built once.** `labtest` would otherwise run `go build` under one lock in each of 200 processes. Programs with planted changes are still built by the tests that plant them.

## Why no test can be dropped unseen

The list comes from each binary itself. Every listed test goes into a job, and must print a verdict there. A file of tests that no build includes fails the run.
Our first check of that looked only in the packages that `go list` names, and its own test showed that it missed a package whose files all had an unknown tag.

Before, a test tagged `!race` outside a fixed list of packages would never have run, nor did the tests of `perf`. Both do now.

## Small machines

A job that asks for more cores than there are counts double, so on two cores one cluster runs at a time, as before.
We ran only a part on two cores: the bench's scenarios, two loaded tests, the links, the checker of model calls and one browser file. All passed.

## What is not shown yet

**Twelve minutes has not been measured.** Both runs shared the machine with other work, which the queue knows nothing of, and both were stopped at 950 s.
Replayed on virtual time with the first run's durations, the queue takes 590 to 620 s. Building took 54 s in that run, and 78 s in the second.
The second run declared 24,900 core-seconds and used 14,000. Quiet cores stand idle for about half their time, so that is where to look if it is too slow.

The first run had no failure. The second had three:

| test | cause | what changed |
| --- | --- | --- |
| `TestModelCalls` | It lifted a budget with `{}`, which is now refused. | It sends `{"limit": null}`. |
| `TestAnEditCostsANodesHandlersWhatIsRecorded` | Three nodes that sample every allocation did not found a cluster in a minute, on two crowded cores. | One node samples, after the founding, on four cores. |
| `TestALostSnapshotIsSentAgainInTime` | 6.5 s against its 3 s, on two cores that other work shared: a job that only computes got 0.3 of such a core. The cause is not known. Views went on changing for 6 s after the reset. It passed five times afterwards, three of them starved on purpose, so the system may be at fault. | The tests of that limit have four cores again, as in the first run. |

## One queue was not steady

Two later runs finished, in about a quarter of an hour each. In the second, `TestSixLostSnapshotsLeaveNoLongerWait` failed: a snapshot arrived before the test had reset its link, so no more were sent, and the site was whole.
That was the second failure of that family in three runs. Both came while the short tests kept the load average near 100. We take it that pinned cores are not quiet then, since they share the disk, the memory and their other threads; we did not measure which.

So CI runs the short tests and the long ones one after the other, and that family has eight cores again. No test changed. Twelve minutes is missed. Tests on virtual time are the way to get both.

## The cause was in the test

It failed again with the long tests alone, so crowding was a wrong guess. The test learned from `/metrics` that a snapshot had left, and then had 120 ms to reset the link.
But a replica publishes its counters at its first step after 50 ms have passed, and a scrape waits for the node's loop. Also, a donor answers each reminder, so a second snapshot can leave during the reset, and arrive after it uncounted: we saw one leave 0.1 s after a heal.

The lab's links can now lose a connection's bytes from a given word on (`Cluster.Snag`), so no snapshot arrives until the last reset. The test also demands that none was installed, which it had only assumed. Its limit, links and load are the same.
With a sleep of 150 ms before each reset, which is longer than the link, it still passes.

## One queue again, with the timed tests first

With 0.4's tests there are 613 jobs. They declare about 31,000 core-seconds, of which 14,000 are quiet cores that stand idle for over half their time. So no order can come near twelve minutes on 32 cores.

| tried | result |
| --- | --- |
| Two stages, as in 0.3.1 | 1,178 s, with fewer tests |
| One queue, longest first, while other work took about seven cores | The cores were 90% busy, and it took 28 minutes. `TestALostRequestForChunksIsRepeatedInTime` took 3.2 s against its 3, on eight cores that other work shared. |
| **One queue, the jobs with quiet cores first** | Chosen. They run beside each other, as in the old second stage, and the rest fill the cores as they end. [The state](../STATE.md) has its time. |
| Jobs that only compute at idle priority, on the quiet cores too | Not tried. By the sums it is the only way to twelve minutes without dropping a test, but those cores would no longer be quiet. |

Tests that judge only answers have given up their quiet cores, and the two longest that only compute run four seeds at once. [The twins](twins.md) catch the timed tests' regressions without a clock, so the timed ones could now run daily and not on every change. That would be less strict, so we have not done it.

## With 0.5's tests

There are 830 jobs, and they **use** about 37,000 core-seconds, which is 19 minutes of 32 cores. Building takes two or three more. So no order can reach 18 minutes: the tests must become cheaper. The simulator is a fifth of the sum, and Word files a fourteenth.

| tried | result |
| --- | --- |
| `GOGC` at 600, and kept at 300, for the tests that only compute | One test of Word files took half the CPU, one of the simulator a sixth less, and another the same. |
| The simulator under the race detector declares 1.75 cores, and not 3 | It had used 1.5. With the row above, all but the last job ended after 28.5 minutes, where they had taken 33. |
| Durations recorded again | New tests had counted as a quarter of a second, so a batch of seven minutes began last. |
