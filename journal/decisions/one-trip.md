# Showing an edit after one trip

Status: stands.

**Problem.** At Peak, another site showed an edit 100 ms above the floor at p99, against a target of 10. Our first version took 10.5.
80 ms were the price of [replication-9](../bugs/0.2/replication-9.md): no site might show an edit on its own vote, because if it then paused, the others could not tell which of two rival copies it had shown.
The rest were [the beat](speed-beat.md) and [the feed's pause](speed-fan-out.md).

That argument holds only if the site is free to show either copy. [The protocol](protocol-in-full.md#one-content-under-an-id) now gives the copies an order.

## Which order

| option | directions that take one trip | |
| --- | --- | --- |
| A home site for each ID | all, if clients keep to it | Reasoned. One edit sent elsewhere holds up its whole log for a round trip, and a failover sends them all elsewhere. |
| Each arbiter prefers one site | five of six on the standard links, three on equal ones | Reasoned. It needs no marks. |
| The view names a middle site. The outer sites prefer it, and it goes by stamps | six on the standard links, four on equal ones | An independent prototype, with a fixed middle, measured 20.3 ms. Safety needs all to agree on the middle, so changing it takes a view change in 64 shards. |
| **A stamp for each other site** | six on any links | Chosen. It costs a second stamp in each entry. |

The last has one rule for every site. The middle is left only as a saving: an arbiter that measures one tells the site behind it to put its stamps 2 s ahead.
That has the effect of a preference, and spares four of the six directions their frequent marks. A wrong choice costs only time.

## Clocks and marks

- **Wall clocks** would turn skew into waiting. So a stamp is in the arbiter's monotonic clock. The arbiter tells each sender the least difference that it has lately seen between sending and arrival, which is the skew and the delay in one number.
- Stamps can never go back, and a restarted arbiter's clock would. So **each node's clock jumps to any later one that it hears**. The estimate of the trip is capped at 1 s, or a long pause would leave stamps far ahead.
- **Marks in updates alone** would step 64 idle replicas 330 times a second. One notice for each link has a digest of where the logs end, takes under 80 bytes for 64 idle shards, and wakes no loop.
- **A quiet spell.** Marks far ahead cannot replace frequent ones: if either site may write next, only one can come first. So they go on for as long as the arbiter has a watcher, or has used the shard within a minute.

## The other 20 ms

Peak for 8 s, on eight cores of a busy machine, with the disks in memory: on its shared disk, every p99 was over 50 ms. The worst site or node, in ms above the floor.

| beat, pause (ms) | seen p99, each run | ack p99 | cores |
| --- | --- | --- | --- |
| 5, 10 (the stamps alone) | 20.3, 19.9 | 7.3, 6.8 | 0.99, 1.04 |
| **2, 5** | 12.1, 11.9, 12.2 | 7.3, 6.8, 7.0 | 1.14, 1.12, 1.04 |
| the same, on three links of 60 ms | 11.9 | 6.8 | 1.19 |
| 2, 4 | 11.5 | 7.1 | 1.25 |
| 2, 3 | 11.7 | 9.1 | 1.31 |
| 1, 5 | 10.1 | 5.7 | 1.06 |
| 0, 5 | 9.6 | 6.1 | 1.14 |
| 0, 6.8 | 13.2 | 8.5 | 1.25 |

The load's own lateness ran from 0.9 to 1.5 ms, and the tails followed it, so single runs say little. A pause under 5 ms costs CPU and gains almost nothing.
**The target of 10 ms is missed by 2 here.** A beat of 1 ms or none may meet it. But what the beat saves is syncs, which cost nothing in memory, and on a real disk it [once shortened](speed-beat.md) the acknowledgement's tail. That comes first.

The first version had no beat, and a pause of 6.8 ms for 50 watchers. Entries now also go with any vote that cannot wait, which costs no message, and whose gain was within the noise. The first run of each of the first two rows lacks that, as does the last row.

Counted for each edit, at three replicas together:

| | bytes sent | bytes synced | messages | syncs |
| --- | --- | --- | --- | --- |
| before | 426 | 457 | 1.64 | 0.82 |
| stamps and marks | 448 | 478 | 1.69 | 0.82 |
| and a beat of 2 ms | 488 | 486 | 2.15 | 1.05 |

## While a site fails

Its marks stop, so the other two show each other's edits as late as before, until they drop it. That took 10 s. If a watcher waits it now takes 1.2 s and a round trip, and after that they need no marks.
**The target of 10 ms is missed for that time.** The survivors could instead agree to put their own entries first, after 240 ms of silence. That is a second view change in all but name, and was not built.

## Checks

- `model/precedence` has restarts with and without seals, handoffs, an empty disk, a replaced process that runs on, and arbitrary stamps. With two authors and any restarts it has 4.1 million states. Each of nine weakenings has a counterexample.
- The prototype had found that a participant which has already applied the winner leaves it out of the order. The model cannot see that, and the scenario `applied-on-the-arbiters-word` does.
  Its cure hides three older mutants from the scenarios, and `view`'s own tests kill them.
- The general random runs seldom lose a site just after it has shown a rival. `TestRivalsRaceWhileASiteFails` does little else, and notices when a view change ignores the stamps.
- Scenarios that need a site *not* to have shown an edit stopped reaching their cases. They now run with every notice lost, which is a fault like any other.
