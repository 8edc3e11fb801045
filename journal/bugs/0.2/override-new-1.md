# override-new-1: no override helped if two disks were lost while the third site was catching up

## How it showed
A tester of the operator's tools lost two disks just after the third site had installed a snapshot. One shard never came back, however often it was overridden.
Documents that nobody had touched answered 503, as did every paid edit in the cluster, both backups, and erasing.

## Cause
Three things, of which the tester found the first.

- A replica that lacks a text sends no snapshot. So the two blank sites never caught up, and there was no view change to override.
- The dedup records behind a snapshot are copied last. With no site to give them, no ID could be looked up, so the shard would have taken no edit even with all its texts.
- An install gave up the log without a checkpoint. A text that was only in the log was then no longer on the disk, though nobody had edited it since.

## Fix
- A replica takes a checkpoint while it waits for a snapshot (`checkpoint/receiver.go`).
- An override gives up the texts that are not on the disk, if every site that is left needs a snapshot from it (`replica/give_up.go`, `document/give_up.go`). Until then, `status` says that two disks are lost.
  It deletes nothing, and the sites go on asking each other for the text. The document refuses edits and fresh reads, and can be erased.
  The surviving site makes its earlier text from its history, and serves it as stale, under the version that it always had.
- Once the override's view works, and all its members lack dedup records that none of them can give, they skip those (`dedup/backfill.go`).
  A retry could then be applied twice, so an unknown ID on a base from before the override gets 410.

## Tests
The scenarios `override-without-a-text`, `override-without-a-text-by-two` and `override-without-the-ids`. The tester's case on real processes now reads all 200 other documents and the earlier text, pays for an edit, and after the erasure takes both backups.
The model of refills has no overrides, and the random runs do not aim at this fault.

## Cost
One more checkpoint before a snapshot, during its round trip. A flag in a gap and in a replica's progress, and a number in the archive and its replies.

After such an override:
- The earlier text is at one site only, and its history cannot be read. Once it has been read it stays in memory, outside the budget, until it is erased.
- The ledger lacks the rows that were skipped, so it adds up to less than was spent. Their IDs can be used again.
- At first the 410 lasted only for that timeline: see [override-new-2](override-new-2.md).

## Not done
The document could go back to its earlier text, and take edits again. But its record counts the lost edits, later entries of the log may be based on them, and a retry of one would be told that it is applied.
That needs an entry which winds one document back at every site, with its window, history and index.

## Still open: the ledger rows and IDs
A day could have 10 tokens spent, and an empty ledger. It [now has their sum](../0.3.1/override-new-1.md). `spent` is right, so nothing is overspent.

An ID is now [looked for in the document's history](override-new-2.md#the-history-has-the-ids), so a retry or a repeated decision gets its first answer wherever the survivor had copied that.
`TestBugARepeatedDecisionThatTheHistoryLacksTooIsRefused` shows what is left: the text was copied as an image, which has neither the ID nor the verdict.

No fix can keep them all. The survivor was away when those edits were made, and a snapshot brings only their sum. Until it has copied the records, each ID and its cost are only on the two disks that are lost.

- **Copying the records before the install** would move the loss, and make it worse: the survivor would have its old state until then, and the override would give up the edits themselves.
- **Making the rows again from history** would help only where a document's history had been copied and the records had not. History has no pool day and no model calls that led to no edit, so the ledger could be wrong where it is now short. Not tried.
