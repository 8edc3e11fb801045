# The pause between a watcher's batches

Status: stands.

**Problem.** Each batch costs a write for each watcher, and each millisecond of pause comes out of the 25 that visibility may take. [node-watchers.md](node-watchers.md) chose 10 ms
on a busy machine, where latencies meant little, and before [the beat](speed-beat.md) took its share of those 25.

Peak (50 watchers a node) for 8 s on a quiet machine: `e7030fc`, with the constant in `feed.pace` changed (and a backlog limit of 10,000, which Peak never nears). In ms above the floor.

| pause | cores at the three nodes | visibility p99 | ack p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| 2 ms | 0.93, 1.02, 0.78 | 13.0 | 2.15 | 4.38 | 6.0 |
| **10 ms** | 0.69, 0.80, 0.54 | 19.7 | 1.98 | 3.99 | 5.7 |
| **10 ms**, again | 0.67, 0.79, 0.53 | 19.8 | 1.96 | 3.86 | 6.0 |
| 20 ms | 0.67, 0.79, 0.53 | 29.7 | 2.05 | 3.99 | 5.3 |

**10 ms stays.** A shorter pause costs a quarter of a core, and a longer one misses the target. **A wrong guess:** we expected 20 ms to save another 0.04 cores, and could measure nothing.

Runs this short may hold no checkpoint. Two of 12 s at `a7a2e08` had p99 of 4.6 and p99.9 of 7 and 14 ms, at 0.9 cores.
