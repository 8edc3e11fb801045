# word-new-31: one small edit of a Word file stopped its shard for ten seconds

## How it showed

An independent check of the fix of [word-new-21](word-new-21.md) found it, and that fix caused it. One patch deleted 900 bookmarked clauses that lay before 30,000 more bookmarks.
Another wrote 700 lines of 100 links again. Each took 8 to 10 seconds on the loop, and the shard's other documents got 503.

## Cause

The items of each line were read apart, and each reading went through the pins of the next 32K characters. The search for a link's words used a regular expression at every try, and went on after no more could be copied.
The estimate that sends long work to a job knew nothing of items.

## Fix

The items of neighbouring patches are read once (`structure/carry.go`). An edit follows the words of 5,000 links or the like at most, with no regular expression. `EffortOf` counts the items that the patches delete.
The two edits now take 0.2 and 0.8 s, in a job.

## Tests

`TestDeletingManyClausesDoesNotGoThroughTheItemsAfterThemForEach` (removed in 94a1aa19), in `docx`.

## Cost

In an imported document, each patch that deletes something looks for pins once more.
