# failover-race-1: several sites failed over at once, and waited for an operator

## How it showed
A test of node groups, on starved cores, ended with 62 shards waiting because "two or more sites are on empty or old disks". No disk had been lost.
We first took it for a founding that had failed. But the cluster had acknowledged edits.

Pausing all the simulator's nodes did not reproduce it, nor did stalling their loops. In that test one process carries every link, and it had starved too.
With two to four outages of all the links, 17 of 24 seeds failed.

## Cause
After a second outage, each node finds that its neighbours falter. The first answers from the other sites say that they are sound and miss this one, which was enough to take over at once.
Every site did so, on the word of replicas that were being displaced themselves. The new replicas were blank, so they could form no view, and nothing moved a shard back to the node with its data.

## Fix
- The wait before a takeover is skipped only if the other two sites work with each other.
- News takes time, so the race remains. A process that took a shard, has never had it in a view, and is refused one for want of good disks, gives it back.
- A displaced node does not use the shard again, which erases its copy, until its news of the other sites is from after it was displaced. Two displaced nodes cannot each have heard the other at work that late. This one was found by reading.

We did not let any node with an old copy take the shard instead. It cannot know whether its neighbour has worked, and has then lost its disk.

## Tests
`TestStarvedNodeGroupsRecoverByThemselves` passed 16 seeds without the first rule, and 40 with all three. Each rule has a test in `placement`, and a mutant.

## Left
A process that restarts before it has given a shard back forgets where that came from, and the shard goes on waiting.
