# Day, Peak and overload at the end of 0.4's speed work

Status: the aims for Day's cores and tail, for Peak's CPU, and for overload are missed.

## Where Day's CPU goes

One profile of a node, on one crowded core, carrying 910 edits/s.

| | share, % |
| --- | --- |
| the loop: admitting, deciding, the pool, applying and replicating | 31 |
| searches | 18 |
| reads | 7 |
| finding and proposing replaces | 6 |
| the rest of HTTP and TLS | 9 |
| watchers | 8 |
| the links' reading, the collector, jobs and the log | 10 |

Below the loop, no part has over 3%.
