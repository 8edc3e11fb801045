# The scenarios' first runs

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

One run each, in the first hour that the nodes worked, on one 32-core VM that other work was sharing. The load average says how far to trust a time: over 32, the machine is
what is being measured. The checks passed in all, apart from the one noted. Times are ms above the floor, at the worst site.

| scenario | load average | found |
| --- | --- | --- |
| Peak, 60 s | 21-40 | ack p50 2.2, p99 4.6, p99.9 14.4; seen p99 20.3; **1.2 cores a node** (target 0.5) |
| dry pool, 15 million tokens | 21-25 | 0 over, 99.999% spent, first 429 at 99.999%, last edits' p90 3.1, refusals' p99 0.74 ms, editors' p99 3.7 |
| ceiling, 3 s steps, margin 50 ms | 25-32 | **13,750 edits/s**, at 2.1 cores a node |
| Hot, 10 s | 29-32 | **does not hold**: p99 5.3 s, with a node at 3.8 cores and the load out of connections; the text reached 4.1 MB |
| catch-up, 3,600,000 behind, stale disk | 78-150 | identical and not stale in 1.45 s; snapshot 7.0 MB; **live heap 74-95 MB** (target 50); **resident 247 MB above idle** (target 150); the others' p99 78 during the return |
| the same, wiped and retired | 105-180 | 1.86 s; snapshot 7.1 MB; backfill 13 s more. Failed on 410s caused by the load (`bench-load.md`), and not repeated at full size |
| Kestrel Bay killed, paused, cut, slow disk; 6-8 s each | 110-170 | longest gap 170, 102, 168, 160 ms, which includes the 160 ms step of the floor; back in 1.0, 1.1, 1.5 s; **p99 37-143** |
| one node of two killed, Firm at 2% | 130-146 | longest wait 1.5 s; **the other sites' edits also waited up to 1.4 s**; a donor's heap went from 75 to 295 MB |
| 5,000 watchers | 61-74 | p99 7 ms higher; their node at 2.5 cores |
| 16 MiB paste | 61-74 | **p99 325 ms higher** at its site, and 76-101 higher at the others |
| replace-all, one sentence, full reads | 130-146 | lost in the noise |
| Firm at 2%, two nodes a site | 130 | 2,016 edits/s, p99 13 |

While ageing at full speed on a starved machine, two sites with a sound link between them answered 503 `cut_off` 2,324 times in one run.

Not run then: 36,000,000 edits, Firm above 2% (since in [scale.md](../decisions/scale.md)), overload at the true ceiling, and anything on separate machines.
