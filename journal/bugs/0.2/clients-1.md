# clients-1: one accent retyped its whole clause in a Word document

Found by an independent check of f9f5be0.

## How it showed

A lawyer typed "é" while an agent deleted "not " from the same clause. The "not" came back, with no conflict listed.

## Cause

The editor took the range of ProseMirror's step as the change. When ProseMirror reads formatted text back from the page it loses the mark, and its step replaces the whole run.

## Fix

The change is the least difference in the paragraph, kept to the range that the input method has written (`changeAt`), so equal letters beside it are not taken.
A selection that could not be deleted is ended before a composition starts, or the browser would delete it itself.

## Tests

`web/browser/composing.test.ts`, whose three tests failed before the fix, and `changeAt` in `web/test/unseen.test.ts`.

## Cost

None.

## Independent check

The reproductions pass unchanged. The random check (`web/browser/random.test.ts`) composes beside two agents in a Word document, and fails with this fix taken out.
