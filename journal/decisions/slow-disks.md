# A node with a slow disk stands aside

Status: stands.

## The problem

An independent check made each sync of one node take 1 s. It kept its shards beside a sound neighbour, said that it was ready, and its site took no edit in them.
Guarded edits at the other sites waited 3.5 s. The others retired it, so the next loss needed a person.

A node was graded by its probes, which need no disk, and by a pulse that allows 5 s.

## What we built, in the order in which it proved needed

The store times its commits. From 0.4 s a disk is slow, and the first quick commit ends that, so that one stall does not send a busy node's load abroad for long.
The figures are the longest seconds in which some document took no edit at a site, with one node a site, on real packets and crowded cores. Each is one run.

| | at the slow site | elsewhere |
| --- | --- | --- |
| before | for as long as it lasted | 3.5 |
| New requests go to another site, wherever the other two work together | 4.6 | 3.5 |
| The edits under way follow them, and the slow site appoints another decider | 3.3 | 2.9 |
| It says that it is saving, and so is graded Slow | 1.1, or 3.3 | 1.1 |
| A guarded edit that waits for its verdict follows too | 1.0 to 1.2 | 1.1 |

A disk that hangs gives the same figures. Before, it cost its site 8 s with a neighbour, and for ever without one.

**Wrong guess.** We expected resigning to be enough. But the slow site lay between the other two, so they gave the role back at once. It could not apply that appointment, which came after its own unsynced one. The simulator showed this in one run.

After 3 s the node says that it is not ready, and drains if a neighbour's disk is quick. That is an ordinary handoff.

| rejected | why |
| --- | --- |
| Take the node out of service, as for a hung disk | It would be retired, and could not vote if another site were lost. The others would also need 1.2 s to notice. |
| Call it failing | The other sites would then not take over their own dead nodes' shards. |
| Pass requests on whenever the own disk is slow | If all disks are slow, that only adds trips. So pongs say whose are. |

## Retiring it as late as is safe

[Retiring](../bugs/0.3.1/K26.md) chooses which of two second faults must wait. A site that answers steadily and only has a slow disk can still join a view, so it is no longer retired by time alone.
After 30 s of slow syncs at B, the longest that some document took no edit anywhere:

| and then | retired | not retired |
| --- | --- | --- |
| C is lost, and B's disk recovers | until a person acts | 0.6 s; guarded 0.7 |
| C is lost, and B's disk stays slow | until a person acts | 10 s; three guarded documents took none in 20 s |
| A reboots, in 3 s | 5.1 s; guarded 5.4 | 11.6 s; guarded 15.7 |

We chose the bounded wait. A site that flaps, is mostly paused or is in a crash loop is retired as before, since it may never last through a view change.

## Not reached

With C lost and B's only disk slow, every edit needs that disk, and no design can spare it.

With two nodes a site, and C lost a second after one of B's disks slows, the sound neighbour gets the shards only [once C is retired](beside-a-retired-site.md). That takes a view change and two pledges on the slow disk.
In one run it came after about 48 s, and until then some documents waited for over 20 s. Before, it never came. The aim of 2 s is missed by far there. A handoff that needs only one other site [has since cut that to seconds](settling.md#beside-it).

## Traced at Peak

[The table of waits](../measurements/waits-again.md#rows-f-i-and-j-at-peak) has the figures. The changes were measured together. Each has a test in virtual time that fails without it.

| what the trace showed | the change | by itself |
| --- | --- | --- |
| At 0.2 s a sync, a commit that met another took 0.4 s. So the disk was slow about once a second, and the deciding role went back and forth. | The grade goes by the last sync, and not the last commit. | One pair of commits reads 0.3 s on a disk of 0.3 s. |
| One such appointment was on its way as syncs slowed to 1 s. It followed entries that the nominee had not synced, so that site could neither decide nor resign for 1.5 s. | A site is appointed only once it has voted for its own entries that the decider has applied. | Simulated with a hung disk: under 1 s, where the edit was held up. |
| Any other commit began the next sync just before the loop's came, so each of those took two. | After a sync of 50 ms the store pauses for 10 ms. | Ten commits at 0.3 s: 3.1 s, where they took 4.5. |
| With one node a site, the view change that drops the lost site took over 20 s in most shards. It timed out, and each new attempt gave the slow disk more to sync. | Its time stands still while a participant syncs, if there is no other site to ask. | One attempt, at up to 3.7 s a sync. |
| A neighbour waited 3 s for the host to limp and 1 s for a stable plan. It then copied sixteen shards at a time. | If a sound site finds the third late, a slow host drains at once. All its shards are copied together, and none waits for its texts to load. | With the probes alone, beside a hung disk: 2.1 s, where it was 6.2. |
| After a power cut, on crowded cores, two sites dropped the third 0.3 s into their first view. Each had missed it until then. That cost two more view changes, and 1.1 s. | Nobody is dropped as missed in a view's first 1.2 s. | It was seen in one trace, which does not show why the third seemed late. |

**Tried and taken out.** A site that stands aside could apply its own committed entries before syncing them, if no request waited for them. It could then always resign, and row I took 1.2 s in one run.
But the simulator holds every replica to having on its disk all of its own entries that it has applied. The rule on appointments needs no such exception.

**What it costs.** A stall of 0.4 s while a third site is late now starts copies, which end with the stall. That was not measured under Firm.

**What is left.**

- Beside a hung disk, the copies of small shards are ready before the lost site is Down. That takes 1.2 s, and the handoff and its view change take 0.8 s more. Peak's contract is ready later.
- With one node a site and the probes alone, a plain edit waits 2 to 4 s and a guarded one 5 to 6, in one run. At Peak, Pebble begins a new WAL every few seconds, and the commit that meets this takes four or five syncs.
  One that met the view change made it last 6 s. Larger memtables on a slow disk, or putting off that view change, are untried.
