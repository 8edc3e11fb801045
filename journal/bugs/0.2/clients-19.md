# clients-19: offline, Backspace joined the cells of a distant table

Found by an independent check of f9f5be0.

## How it showed

"12" and "600" became "12600".

## Cause

Only the cells in the structure that the page had fetched were protected.

## Fix

In a document with structure, a deletion that starts or stops where the structure is unknown keeps the line end of the words before it, and says so.

## Tests

The last test of `web/browser/notes.test.ts`, which failed before the fix.

## Cost

Paragraphs cannot be joined at such a place until the page has fetched its structure.
