# typing-6: the cursor cannot stand just before suggested words (open)

**Found by** a second tester, after [screens-1](screens-1.md) was fixed.

**How it shows.** A click behind the last agreed letter before someone's suggested words puts the cursor behind those words. Backspace there is refused, so that letter has to be selected to be deleted.

**Cause.** Both sides of the suggested words are one position, and the cursor is always drawn behind them.

**What was tried.** ProseMirror's `relaxedSide`, with the side read from the browser's selection. The cursor still ended behind the words.

**Test.** `web/browser/pending.test.ts`, marked.
