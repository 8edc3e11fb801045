# history-new-3: sites differ at the edge of expired history, or beside a hole

The contract allows this, and no way of expiring could avoid it.

## How it showed
Two sites have one version. One has let its old history expire, and lists 100 changes. The other has not yet, and lists 300. An independent check found it.

## Cause
Each site deletes its own segments, when it next looks and its saved text has made them needless. The segments are in the order in which that site applied the edits.
An edit is never put before an expired one or across a hole, so the order can differ there too. No test shows that part.

## Why it stays
The contract says that "History is kept for `--history`", and that a change can be traced "for as long as history is kept". It says nothing of older changes, and the sites differ only in those.
A hole is of that age too: a site has one if what it missed had expired at the others before it came back.

Nor can all sites stop listing a change at one moment. One that is cut off "still serves reads", and cannot hear of a decision, so it would have to go by its own clock. But "Times are for people to read, and decide nothing".

## Considered and not built
- **Hiding what is too old by its stamp, when it is listed.** A slow clock at an edit's site, or a fast one at the reader's, would then hide recent changes. That is [known-4](known-4.md) again.
- **Agreeing in the log on where history begins.** That shortens the time for which sites differ, and does not end it. One version would still have two lists, before and after.

## Tests
`TestSitesDifferOnlyInWhatIsOlderThanHistoryIsKept` takes the place of a test that wanted equal lists from a site that had expired history and one that was not yet allowed to.
