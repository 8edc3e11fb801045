# clients-new-2: formatting could be applied a second time after a reload

## How it showed
An independent check read it in the code, and a unit test showed it. If the answer to some formatting was lost, more formatting followed, and the page was then reloaded, the next page sent both under the second one's ID.
The first was then applied again, which undid what someone else had since set of the same property there. No text was lost.

## Cause
The draft held all unsaved formatting as one request, so that it kept its order.

## Fix
The draft holds each request under its own ID. The next page sends them in turn, and moves each to the newest text first, so that its base has the one before.

## Tests
"formatting whose answer is lost…" in `web/test/pending.test.ts`, unchanged but for its mark, and "after a lost answer and a reload…" in `web/browser/word.test.ts`.

## Cost
Two more requests for formatting that an earlier page left behind. If its base has expired, it is sent as it is.

## Independent check

The change was read, and the tests of `web` passed, in both browsers too.
