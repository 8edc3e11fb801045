# What the fixes cost, all together

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

f9f5be0 against 15f7c40, in turn, three runs each, on 32 cores that ran nothing else. Each figure is the worst site's, and each range is of the three runs.

    quillmesh bench peak --duration 25s
    quillmesh bench catch-up --fault wipe --behind 40000

| | f9f5be0 | with the fixes |
| --- | --- | --- |
| Peak: acknowledgement above the floor, p50 | 2.0-2.4 ms | 2.3-2.6 ms |
| the same, p99 | 5.2-6.0 ms | 6.6-7.5 ms |
| Peak: seen by watchers, above the floor, p99 | 20-21 ms | **100 ms** |
| Peak: a node's cores | 0.81-0.90 | 0.91-0.96 |
| a wiped site's return | 1.34-1.36 s | 1.27-1.55 s |
| its live heap | 52-54 MB | 57-58 MB |

The one large cost is that of [replication-9](../bugs/0.2/replication-9.md): a site no longer shows an edit on its own vote alone.

These are short runs, without TLS, on links with no limit. A contract with a full window of old versions [takes far longer to return](timed-returns.md).
An earlier try of the comparison, with 3,600,000 missed edits, ran out of time on both builds while those were being made.
