# A client leaves a silent node by racing it

Status: stands.

## The problem

On twelve machines at 20,000 edits/s, one lost its power. The slowest edit at its site took 6.0 s, and some watchers were 6.5 s late. The aim is 1 s.

The time could have gone in three places. We froze a node, cut its links silently and killed it, under the Firm load:

| where | what we found |
| --- | --- |
| a neighbour that forwards to the dead host | It asks another site too after 0.2 to 0.3 s, and from then on only that. No change was needed. |
| the takeover of its shards | About 3 s, but no request waits for it. |
| clients on dead connections | All the rest. They waited for a fixed 5.5 or 6 s, and a page's watch for 4. |

A kill never showed this, since the kernel then closes the connections. `bench node-failure` knew no other fault, and now has `--fault`.

## Options

| | why not |
| --- | --- |
| A patience of 0.5 s | An overloaded cluster would get every edit again and again. An export or a large paste would never end. |
| Send a second copy after 0.3 s, and keep the first | That doubles the load just when the cluster is slow. |
| TCP keepalives, or HTTP/2 pings | A frozen process's kernel answers the first, and a page can send neither. Neither finds a node that runs but is cut off. |
| Ask `/healthz`, with a time limit | A client on a slow line, or one that was paused itself, would blame every node in turn. |
| A status in each watch every 0.2 s | It would save a watcher 0.3 s, for 2.5 times the writes to every quiet watcher. Not built. |
| **Ask the node whether it is ready, and after a head start the others too** | chosen |

The last needs no limit: a request moves only if another node has just proved quicker. It costs nothing until an answer is overdue, and then at most four small questions a second for each client and node.
A node that does answer late gets twice that time as its head start for 30 s, so a crowded node is not left again and again.

The question is `/readyz?prompt=true`, and not `/healthz`, because a machine that is cut off from the other nodes still answers its clients. Release 0.3 ignores the parameter, so against it only deaths and freezes are found.

The retries are the ones that there always were: the same ID, key or `If-Match`, and a later refusal is marked as uncertain.

A watch that resumes at the dead host's neighbour asked another site for the newest version twice. It now asks once, which saves a round trip of 80 to 160 ms.

## Figures

`bench node-failure --fault pause --scale 0.1 --secure`: twelve nodes and 10,000 edits/s, on a quiet machine of 32 cores. Three alternate runs of one build, with the rule turned off and on.

| | off | on |
| --- | --- | --- |
| the slowest edit, ms | 6,245; 5,712; 5,749 | 793; 808; 702 |
| the latest watcher, ms above the one-way delay | 7,320; 6,478; 6,475 | 1,000; 1,150; 1,006 |
| p99 in other nodes' documents, ms above the floor | 381; 80; 76 | 92; 70; 67 |

The first pair ran on a starved host. **Watchers miss the second by up to 0.15 s.**
On three crowded cores at 500 edits/s, one run each, the slowest edit and the latest watcher took 586 and 876 ms for a freeze, 745 and 1,127 for cut links, and 530 and 706 for a kill.

The roofline for an edit is the 0.4 s that the rule waits, and then three round trips if the neighbour passes it on: 0.64 s at Varnholm and 0.72 s at Northmoor.
For a watcher of a quiet document it is 0.7 s and two round trips.

## Going back

On twelve machines, watchers that had left a busy node stayed away for good, and their feeds were relayed at twice the cost. The editor already went home. The Go and Python watches did not.
Every 10 to 30 s, such a watch now asks the nearer node whether it is ready, without waiting for the answer, and moves if it is. The spread keeps 10,000 watches from returning at once, which is what made them leave.

We did not make clients slower to leave. A node that has answered nothing for 0.4 s is worth leaving, and the aim of a second has no room for more patience.

## What it does not do

- The load shares one verdict among all of a node's simulated clients. Real clients each find out for themselves, so more edits take 0.4 s longer, but none takes more.
- A node that is cut off goes on sending statuses. A watcher that makes no other request leaves it only after three stale ones, in about 2.5 s. It is told that it is stale after 1 s.
- A request of over 16 KB shields its node for the time that it may need to arrive, since under HTTP/2 the question would queue behind it. Our first version shielded it for that long even after the answer: 16 s for a megabyte.
- An answer that has begun is not judged, except between a watch's events. At first it was, and an independent check found that a pause of 0.25 s then broke off a backup, if its node was not prompt just then, as a busy disk makes it.
  On a slow line the question also queues behind the answer, at one node after another. So a node that freezes midway costs the old 6 s.
- Python cannot break off a read, so with several nodes each request is read on a thread of its own.
