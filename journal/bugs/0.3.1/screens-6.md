# screens-6: Remove in To check could not be undone

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Ctrl-Z after Remove undid the typing before it.

**Cause.** The removal was no step of undo.

**Fix.** It is one now. Its undo is the new operation `relist`, which puts the item back on the list with no place. The removal's reason gives the history its words.

**Cost.** A node of 0.3 refuses that operation.

**Tests.** `web/browser/kept.test.ts`.
