# hidden-name-by-cursor: a refusal spelt out a hidden document's name

Status: fixed. Found by an independent check, before any release had it.

**How it showed.** A report by document with a filter by model got 403 exactly if a hidden document came at or after the cursor. Made-up cursors gave an outsider its name, letter by letter.

**Cause.** The refusal was decided from the charges that the page read.

**Fix.** With such a filter, a reader from whom something may be hidden has the whole day read, whatever the cursor.

**Test.** `TestWhatACallerMayNotSeeIsInOneRowWithNoNames`.

**Cost.** Each such page takes as long as the first.
