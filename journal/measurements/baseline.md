# The baseline

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

**`a0fbfdc`** is the commit marked as doing the main job from start to finish on real processes, with `quillmesh bench`'s checks passing.
Later versions are measured against it.

Peak for 60 s after 5 s of warm-up, on a new 3 MB document: three nodes, the proxies and the load on one 32-core AMD EPYC VM **that other work was sharing**.
Times are ms above the floor, at the worst site. Every check passed in every run.

| commit | load average | edits/s | ack p50 | p99 | p99.9 | seen p99 | our own lateness, p99 | cores a node | resident |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **`a0fbfdc`, the baseline** | 40 to 49 | 2,005 | 3.0 | 10.1 | 19.3 | 13.7 | 1.6 | 1.02 | 149 MB |
| the same, when it was marked | 58 to 202 | 1,993 | 12.1 | 71.5 | 182.3 | 55.4 | 7.1 | 0.75 | 117 MB |
| `31c1ff9`, ten minutes before | 23 to 30 | 1,995 | 2.7 | 15.9 | 29.4 | 18.4 | 2.6 | 1.11 | 153 MB |
| `993484e`, the first to pass | 16 to 20 | 1,997 | 2.7 | 15.9 | 43.0 | 17.9 | 2.2 | 1.23 | 157 MB |

The first row is the baseline's nodes under a later, cheaper build of the load. The second measures the machine more than the code: there were up to six runnable threads for each core. Do not claim a gain against it.
To compare, build the baseline and run it under today's load, alternately with today's nodes, on a quiet machine:

    quillmesh bench --binary ./quillmesh-baseline

The very first run found one bug: the acknowledgement of an edit that cost nothing gave `0001-01-01` as its `day`, and the ledger for that day could not be read.
