# reply-order-1: a wrong clock listed a reply before the one that it answered

Found by a tester of the core.

## How it showed
With one site's clock 90 s slow, "No: they have withdrawn that" was listed before "The client accepts 60", at every site and for good. The contract says that times decide nothing.

## Cause
Replies were sorted by the wall clock of the node that took each.

## Fix
A reply reads its thread afresh, and records how many replies that had. They are sorted by that number, and by time only where it is equal: for replies that raced, those of a Word file, and older ones.
Comments and suggestions are now dated as edits are, by the other two sites' clocks where those agree against this one's.

## Tests
`TestAReplyFollowsThoseBeforeItWhateverTheClocksSay`.

## Cost
A reply takes one more round trip, and its retry gets 503 at a site that is cut off. Its pin may end with one more number.
