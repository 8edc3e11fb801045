# known-40: a store that was set aside, or a moved shard's old copy, kept erased text for over five minutes (partly open)

Found by an independent check of f9f5be0.

The third case, a slow backup, is [security-16](security-16.md).

## How it showed
By reading. Both were kept until their site had a full copy again, however long that took.

## Cause
Either may be the last copy of something, and only the site's own refill was taken as proof that it was not.

## Fix
It is proof too that both other sites run a full copy. A store that was set aside is then emptied at once, if anything has been erased. An old copy hears of no erasures, so it is then deleted once it has been unused for three minutes.

## Tests
`TestAnOldCopyGoesInTimeUnlessItMayBeTheLast`, `TestAStoreThatWasSetAsideGoesOnceItCannotBeTheLastCopy`.

## Cost
If a second site is lost after that, and before the refill ends, there is one copy fewer to fall back on.

## An old copy that may be the last
It stayed as it was. After three minutes, and then twice a minute, its node now asks the shard's host what has been erased, and takes just that out, as from [shards that were given up](given-up-1.md).
The shard may move back to such a copy. It is then like a replica that has heard of an erasure before its entry, which the protocol allows.

`TestAnOldCopyGoesInTimeUnlessItMayBeTheLast` checks when, and `TestAReplicaRunsAgainOnACopyThatWasPurged` what. No test has a real group wait those minutes.
If the shard moves back, that site goes on counting the erased documents among its places, as after [a crash](known-7.md).

## Still open
While the refill is unfinished and another site is away or refilling too, a damaged store stays, with any erased text in it. `TestBugStoreThatWasSetAsideKeepsErasedText` has both other sites down, and still fails.

No fix can both erase and keep the rest. Every shard that can be read whole has been carried into the new store already, so the damaged one matters only for the others.
There, a block that fails its checksum, or a log or manifest that cannot be followed, may hold erased words or the last copy of another document's edit, or both. Its keys cannot be trusted to say which.
To keep it breaks the five minutes, and to drop it may lose that edit. The node keeps it, since that can be put right later and the other cannot.

Two ways to narrow this were weighed, and not built.
- Copy the rows that can be read, purge the copy, and delete the rest. That does nothing for a store that cannot be opened, and drops just the bytes that an expert might recover.
- Delete the store after five minutes, whatever it holds. Promise 1 allows that, since two sites have then failed. It is the operator's choice: what is in `damaged-*` can be deleted, or moved off the node, at any time.
