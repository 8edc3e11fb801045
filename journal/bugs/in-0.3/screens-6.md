# screens-6: Remove in To check could not be undone

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Ctrl-Z after Remove undid the typing before it.

**Cause.** The removal was no step of undo.

**Fix.** It is one now. Its undo is the new operation `relist`, which puts the item back on the list with no place.

**Cost.** A node of 0.3 refuses that operation. The history still calls a removal formatting.

**Tests.** `web/browser/kept.test.ts`.
