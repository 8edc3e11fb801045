# disks-8 (K23): reads at a site went backwards after its host paused

## How it showed
The protocol stated it, and a tester showed it. A host was paused for 0.6 s. Its neighbour showed an edit by way of another site. The host woke, and answered a read without it, as not stale.

## Cause
A node does not wait to tell a late host of its mark, and the host never asked.

## Fix
A node with neighbours notes every 50 ms that it runs. A read that finds that note older than 150 ms waits until the node has asked them which shards they have passed on meanwhile, and has marked those.
The check is the read's own, so it cannot run ahead of the goroutine that asks.

Marking every shard after a stall needs no question. But a site that was cut off, and stalled once, would then refuse every read until the heal.

## What is left
A host that cannot reach its neighbour goes on after 0.7 s, or never stalled at all. It cannot tell a neighbour that is serving through another site from a dead one, and a site that is cut off must still serve reads.
Its reads say how stale they are. A client that moves between nodes and names a version is not affected.
In the marked test the neighbour's link is reset, so it passes the edit on at once, and the host has been silent for only about 100 ms. To rule that out, the neighbour would have to outwait a lease whenever a host dies, and a host that is cut off would have to refuse reads.

No fix can close that. To a host that hears nobody, a neighbour that serves through another site is the same as a dead one at a site that is cut off, and promise 6 has it serve reads then. To the neighbour, that host is the same as a dead one, and promise 6 has it go on.
The contract binds a plain read only to what its own node has acknowledged, and defines `stale` by a bound of one second, which holds.
A lease could make such a read say `stale`. Every host's reads would then wait for another site whenever any neighbour was 100 ms late. That was not built.

## Cost
One round trip within the site after a stall. If a neighbour has just fallen silent too, reads wait up to 1.4 s. A site that is cut off just after such a stall refuses reads of the shards that were passed on, and not only of those documents.
One new call, which an earlier build refuses.

## Test
`TestAHostThatWakesGivesItsOwnClientsNothingOlderThanItsSiteHasShown`.
`TestBugAHostThatWakesCutOffFromItsNeighbourGivesAnOlderText` shows what is left. After a short stall, that read still says `"stale":false`.
