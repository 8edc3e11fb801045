# screens-14: a table that came back was taken for plain text

Status: fixed. An independent check of 51d006aa found it in Chromium: after undo and redo of a document's only table, a colleague saw no table, and later keys joined its cells for good.

**Cause.** A page does not ask for a plain document's structure until the stream flags an edit. The stream flags a document's first structure, since that sets a register. It does not flag words that only bring their own looks, as a redone table does. So a page that had seen the document become plain again never asked.

**Fix.** The register is the fact that was thrown away. A reading of the structure now says `had_structure`, and a page never goes back to taking a document for plain. Making only the page remember would have missed one that opens while the table is gone.

**Test.** `web/browser/copies.test.ts` has two people add and remove all the structure, with undo, redo, restores and reloads. Both pages must equal a fresh load after each step. `SEED` and `STEPS` give more.

**Cost.** A page of a document that once had structure asks for it as a Word document's does, at most every 2 s while it is edited nearby.
