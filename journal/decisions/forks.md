# Forks that a site has missed

One of two voters has every acknowledged edit, so its word lets a blank partner go on. An independent check showed three ways in which that word is false: [stuck-5](../bugs/0.5/stuck-5.md), [stuck-4](../bugs/0.5/stuck-4.md) and [stuck-7](../bugs/0.5/stuck-7.md). The voter was left out by an override, or replaced while it hung, and never heard of that.

## The model

The protocol's model has no room for overrides, so [`model/forks`](../../internal/check/model/forks) is a small one of its own. A view change is one step. It has reboots, two empty disks, a takeover, a hung machine that wakes, and three overrides.
With a rule taken out it finds each of the three bugs, in five to eight steps. With all of them it passes 6.9 million states, in runs of nine steps. It has no old copies, restores or clocks, and it excuses a loss once a disk has been lost after an override.

## The record

Each node notes in the table the first open view that it sees on a shard's timeline, and tables keep the one with the highest ballot.

| option | |
| --- | --- |
| Record only the override's era, and refuse every view of an earlier one | A disk from before a restore would bring a later era to the restored cluster, and stop it for good. |
| Record the timelines that were left | It needs no order. But the site that was left out may be on one that the override never knew. |
| Have each site write only its own record | A site of one node would still be stopped by its own old disk. |
| **The latest timeline. It takes away only the right to vouch alone, and every new ballot passes it.** | Chosen. A wrong record ends with the next view change that two sites vouch for. |

The forks have a digest of their own. Attesters compare the table's digest, which must match that of 0.4 during an upgrade. So the record needs no format.

A node that has no record cannot tell a voter that was left out from one whose partner has died. The second is the ordinary case, and must go on. That is in the limits.
We looked again for a rule, and built none. A neighbour that has restarted could refuse to take over until it has heard the shard's host. But one that was paused or cut off during the override has heard it, and an empty disk has no neighbour to ask. So that would add a wait and leave the loss. The only whole rule is to want an override for every lost voter beside a retired site.

## Branches

It is enough that one of two rival histories begins a timeline. So a reboot in place begins none, since it proves that the last process has ended. Nor does a takeover, whose attesters allow no rival. Any other replacement of a voter does.

Our wrong guess was that a plain timeline would do. Several rules take a timeline for a sign that all three sites agreed, or that something was given up. In the scenario `forgotten-branch-above-the-ballots`, the one true disk then stopped as abandoned.
In `branch-is-not-outvoted`, a retired site and a blank copy of it outvoted the only good disk. So such a fork is marked as a branch, and those rules compare trunks, as if it had not happened. A build of 0.4 would take a branch for a trunk. We first turned the rule off only beside such a build, and an independent check stopped all shards by going back to 0.4 afterwards. So branches wait for format 14.

## What the random runs found

`TestASiteThatAnOverrideLeftOutMayReturnAtAnyTime` draws stops, cuts and further overrides in node groups. One seed of the first 40 set an ordinary old copy aside: the site that was left out counted as one of the two that supersede it. Those two must now both be on the copy's trunk, or both on another.

## Left

- Views that a build before 0.4 made have neither leaps nor branches. [Such a disk is now kept out of later views](../bugs/0.5/no-leaps.md). If a fast clock has given it the highest ballot, the others can still enter its view. To stop that, every view would need a mark that is set once a format is on.
- A view that is formed before format 14 is on begins no branch.
