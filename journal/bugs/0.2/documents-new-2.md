# documents-new-2: a replace on an expired base passed for the retry of any edit with its ID

## How it showed

An independent check suspected it. A `replace` whose base was too old, under an ID that a different and recent edit had used, got 200 `duplicate`, though it was never applied.

## Cause

Its offsets come from its base, so once that is gone its content cannot be compared with the ID's.

## Fix

The ID is looked for among the document's logged edits since its oldest usable version (`node/reused.go`). Those are of every kind and every author, and each has its base.
If it is there with another base, author or words, the answer is 409. If it is not there, its base is not usable either, and the contract lets its content be forgotten.

The first fix read one page of the author's history. An independent check found that an ID which was used for a suggestion, a comment or another author's edit is not in that page, and so still got `duplicate`.
Nor could that tell two bases apart, and it said `duplicate` whenever the history was slow.

## Tests

`TestAReplaceOnAnOldBaseDoesNotPassForTheRetryOfAnotherRequest`, and the last lines of `TestAReplaceOnAnOldBaseIsAnsweredAtTheNodeThatPassesItOn` (conformance).

## Cost

Such a retry unpacks the segments of the usable versions, as heavy work of its caller's. It needs no index, but gets 503 at a site that is still copying the document's history. The nodes of a site have one more method.
With a `--history` that is shorter than a version stays usable, the content is forgotten with the history.

## Not tried

A digest of the request, as a suggestion has, would be exact for ever. But the retry of a `replace` that a build of format 8 had applied would then get 409.
