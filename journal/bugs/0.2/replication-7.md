# replication-7: a site with a full or stalled disk was never retired

Found by an independent check of f9f5be0.

## How it showed
40 s after a site had stopped following, `retire` was refused, and a clean restart of another node stopped all writes. A site that lacked a payload asked only the full one for it, and stayed stale.

## Cause
Such a node does no work but answers probes. Retiring needs silence, and a fetch keeps to a site for as long as it is heard.

## Fix
A node whose disk is all but full, or has completed no write for 5 s, is out of service, as in [replication-6](replication-6.md). The others count that as silence. If shards wait, `status` names the node and its disk.

A request for chunks also goes to the other site when its donor is heard and sends nothing: after 1.4 s for a payload, and at most 2.8 s for a text. Those times double until that site next answers promptly or the other comes back, so a donor that is only slow is waited for in the end.

## Tests
`TestASiteWithAFullDiskIsRetired` and `TestASiteWithAHungDiskIsRetired` (the reproductions; tag `long`). The reproduction with the payload passed with either fix alone, and is now `TestAPayloadOfASiteWithAFullDiskComesFromTheOther`.
`TestAPayloadIsAskedOfTheOtherSiteWhenItsOwnSendsNothing`, `TestATextIsAskedOfTheOtherSiteWhenItsDonorSendsNoChunks` and `TestTheOnlyDonorIsWaitedForHoweverSlowItIs`.
`verify --faults hung-disk,short-disk` draws both, with a crash at another site. One run of 200 s at 500 edits a second had five such storms, and every promise held.

## Cost
Such a site is now retired after 15 s, so if a second site is then lost, writes wait for that one, as after any retirement. Its answers no longer help another site to prove that a read is fresh.
In a group, a full node's shards move to its neighbours, and some come back once that has made room.

## Independent check
See [replication-6](replication-6.md#independent-check).
