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
