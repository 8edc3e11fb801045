# clients-9: cut and undo lost footnotes, links and cross-references without a question

Found by an independent check of f9f5be0.

## How it showed

Ctrl-A, Ctrl-X and Ctrl-Z in a long Word contract gave back only the words.

## Cause

The editor asked only about notes and pictures, and only about those near the screen.

## Fix

It also asks before a whole link, reference or field is deleted, and before a deletion that reaches beyond the structure that it has fetched (`web/src/structure/losses.ts`).
Whoever agrees still loses them: the API cannot make new ones.

## Tests

The first three tests of `web/browser/notes.test.ts`, which failed before the fix.

## Cost

More questions. "Replace all" in a long Word document asks once.
