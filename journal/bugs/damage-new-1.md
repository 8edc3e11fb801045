# damage-new-1: a text is not put together from three damaged copies (open)

## How it showed
A lead from a tester, who read the code. A test of one site confirms it. It was not tried on real processes.

A document's image is damaged at all three sites, and each also has damage in another part of that document's history. Between them they have every edit, but the document answers 503. Nothing is deleted.

## Cause
An image is made again from one site's own history. Damaged history is mended by opening a gap, and a document has only one gap, which its text has taken (`mayOpenGap`). History is not copied until the text is there.

## Not tried
A cure needs three changes: widen the text's gap to the damaged segments, copy history while the text is missing, and pass over a damaged segment in a replay.
A pass that began before the gap was widened must not close it, or history that another site has would be dropped. The simulator draws no such damage, so nothing would check that.
The fault takes damage at all three sites in one document, between two of the daily passes that read each disk.

## Tests
`TestBugAHistoryThatALostImageNeedsIsNotMended`.
