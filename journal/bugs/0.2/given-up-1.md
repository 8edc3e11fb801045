# given-up-1: a node on a disk from a history that was given up needed an operator

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
After a restore or an override, a node that started on a disk from the time that was given up exited, until somebody moved that disk aside. The contract says that no operator step is needed on an old copy of a disk.

## Cause
The disk may hold the last copy of some edits, so it must not be erased, and the node had no other way to be rid of it.

## Fix
Only the shards concerned stop. Once both other sites are active in one view of such a shard, the node copies it into a store of its own, `given-up-<time>` in its data directory, and only then erases it and fetches it again.
If the other two have only restarted, theirs may be the disks that were given up, so the shard stays as it is and all wait.

## Tests
`TestADiskFromAGivenUpHistoryIsSetAsideAndRefilled`. The two other tests of that disk used to pass if the node exited, and now require it to come back.

## Cost
The copy takes room, and the node is ready only after it has been made. Nothing but an operator deletes it.

## Erased text stayed in that copy
The author of the fix above saw that no erasure reached it. Every two seconds, a node with such a store now asks its site's hosts whether their lists of erased names have changed.
If so it opens the store, and does there what a replica does: it deletes those documents' rows, takes their words out of the log's records, and scrubs the files. Other documents' edits in the same records stay.

`TestAnErasureReachesShardsThatWereGivenUpAndSparesTheRest` searches every file, for small edits and a large one, and finds a neighbour's edit still there.

It costs a new request between the nodes of a site, and a scan of each shard's erased names every two seconds for as long as the folder is kept. The store is locked while it is being cleaned.
A document that exists only in the history that was given up cannot be erased, except by deleting the folder.

## Found by an independent check
A node need not restart to hold such a history: a site that an override left out may only have been cut off. It used to exit, and now ran on with what it kept for its clients.
- The text of a large document, which is rendered once for all readers, was taken for current as long as its counts of edits included the new history's. So a read with `fresh=true` gave the words that were given up, for as long as somebody kept reading. It is now used only on the timeline that it was rendered on.
- A watcher that had been sent those words was never sent anything again. It now gets a reset.

`TestARunningNodeDropsTheTextThatAnOverrideGaveUp` failed in both ways before.
The pool, its limit, a budget, an erasure and the list of documents all went back at that node as they should.
