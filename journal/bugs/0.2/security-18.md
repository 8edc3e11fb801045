# security-18: reads of a document named `edits` were counted against nobody

Found by an independent check of f9f5be0.

## How it showed
One editor's unread reads of `/v1/docs/edits` took all the memory for answers.

## Cause
The router took any path that ends in `/edits` for an edit, which renders nothing and so has no owner.

## Fix
It goes by the route.

## Tests
`TestDocumentNamedEditsCountsAgainstItsReader`.

## Cost
None.
