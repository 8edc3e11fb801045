# clients-new-2: formatting can be applied a second time after a reload (open)

## How it showed
An independent check read it in the code, and a unit test shows it. If the answer to some formatting is lost, more formatting follows, and the page is then reloaded, the next page sends both under the second one's ID.
The first is then applied again, which undoes what someone else has since set of the same property there. No text is lost.

## Cause
The draft holds all unsaved formatting as one request, so that it keeps its order.

## Fix
None yet. The draft would have to hold each request under its own ID, and the outbox send the second on a base that has the first.

## Tests
"formatting whose answer is lost…" in `web/test/pending.test.ts`, which is marked `todo`.

## Cost
None.
