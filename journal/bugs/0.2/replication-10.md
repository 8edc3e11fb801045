# replication-10: a site that was over 96 MB of log behind a later view never caught up

Found by an independent check of f9f5be0.

## How it showed
A site returned to find 110 MB of log kept for it, and a view change since. It was sent the same entries over and over, and never answered a fresh read.

## Cause
A view is entered with all of its start in the inbox, which is emptied at 96 MB. The donors had trimmed nothing, so no snapshot was asked for.

## Fix
Once the inbox has had to forget entries of a later view, the replica asks for a snapshot instead.

## Tests
`TestASiteCatchesUpFromALongTailOfALaterView` (the reproduction; tag `long`), and `TestALaterViewThatOverflowsTheInboxCallsForASnapshot`.

## Cost
One inbox's worth is still fetched in vain first. A node whose inboxes are together too full now takes snapshots where it used to fetch again.

## Independent check
The reproduction is unchanged, and passes.
