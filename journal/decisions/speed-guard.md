# A guard for speed

Status: stands.

**The problem.** Speed fell in each release, and nobody saw it until the figures were taken again, which takes two hours. By then a loss was spread over hundreds of commits.
A test that reads a clock cannot guard it: CI's machine is shared, and its tests run side by side.

| option | verdict |
| --- | --- |
| Benchmarks with time limits in CI | Not built. The same count of the engine took 18 to 24 s within half an hour on this machine, which hides any loss under a third. |
| Allocations and bytes alone | Exact, but blind to a loop that has grown. Kept as a part. |
| Counters of work in the code, such as leaves searched | They see only what someone thought of: Peak's mix searches 0.001 leaves an edit. Kept as a part. |
| Instructions, from the processor or from valgrind | Not tried. Some virtual machines have no counters, and both would count the collector and the scheduler. |
| **Statements run, from Go's coverage counters** | Chosen. They see all of the core, need no change to it, and repeat to six digits: 81,702.15 to 81,702.17 in four runs. |
| Counting in the simulator | Not built. Its oracle checks every step, and would be counted too. Three replicas on a plain virtual clock take 170 lines. |

Coverage changes what is inlined, and so what is allocated. So allocations are counted in the ordinary build, and statements in two more runs: one with the edits, less one without.

**A real node** has timers and batches, so its total allocations depend on how fast it runs. We count only the allocations whose stacks pass through `internal/front`, from a heap profile that samples every one.
That gave 17.13 to 17.16 an edit in six runs. The profile's text form took 8 s or more to print, against a write timeout of a minute, so the test reads the binary form.

**The bounds** are 3% up and 10% down, a hundred times the noise at the engine and ten times at the node. They are against the recorded count, so small losses add up until they show. A gain fails too, or it could be lost again unseen.

| for each edit, when first recorded | allocations | bytes allocated | statements |
| --- | --- | --- | --- |
| the engine | 7.2 | 1,841 | 13,563 |
| three replicas together | 420 | 60,325 | 81,702 |
| a node's handlers | 19.0 | 2,250 | |

**In its first half hour** it showed two changes by others: entries that carry their deleted words sent 13% more bytes and synced 20% more, and a merge that stays off the heap saved one allocation in seven.
It also shows where to look next: three fifths of the replicas' allocations are edits that `document.Order.Peek` decodes.

**What counts miss** is waiting, cache misses, the store, the links and assembly code. `make compare` is for those. It alternates the builds, changes which goes first in each round, and gives both the same seeds and the same load program.
