# security-17: a reader's search made a large document refuse comments

Found by an independent check of f9f5be0.

## How it showed
After a search of 32 million characters, a comment got 413 at that site only.

## Cause
The summaries that a search builds were part of the weight by which edits are admitted.

## Fix
Admission leaves them out. They still count against the node's memory for texts.

## Tests
`TestReadersSearchMakesNoDocumentRefuseComments`.

## Cost
None known.

## Independent check
It held, by reading. A saved record's weight still includes the summaries, but admission loads the text first, which weighs it anew.
