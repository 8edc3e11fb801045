# known-5: a conflict's `original`, and a rival's `text`, are cut short

**Still open.** The cut is no longer silent, but the contract asks for all the words.

## How it showed

A deletion or an insert of 96,000 characters was quoted as 65,536, and with 45 rivals on 45 bases `original` lacked 9 words. Nothing said so, and settling with such a string deleted the rest.

## Cause

A conflict keeps 64 KiB of each patch, and what its earlier rivals deleted from 16 bases.

## Fix

Only in part. A conflict that has reached either bound has `"cut": true`. The editor then does not offer to use its words, and `quillmesh conflicts` says so.

## Tests

`TestAConflictSaysIfItsWordsAreCut`. `TestBugKnownAConflictsOriginalIsCut` still fails.

## Cost

A new field.

## Tried and failed

These lost on paper. Without the bounds, each request of 100 bytes that deletes the contract again on an old base would add 3 MB to every node, and a conflict would grow with its edits for ever.
The text's own tombstones are purged at different times at each site. The history has the words, but expires, and is 503 for minutes after a refill, so one version would not have one list.
