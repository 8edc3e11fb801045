# documents-3: an imported insertion was accepted into another sentence

Found by an independent check of f9f5be0.

## How it showed

"not " was pending in "The Seller shall be liable". That sentence was deleted, the suggestion stayed pending, and accepting it gave "The Buyer shall not pay."

## Cause

An imported insertion had an empty guard, so that changes which touch would not outdate each other. Nothing could ever outdate it.

## Fix

The edges of [documents-2](documents-2.md) also say who its neighbours should be. It is outdated if either has been deleted, or if anything has come between them.

## Tests

`TestAnImportedInsertionIsOutdatedWithItsSentence` (conformance), `TestAnImportedInsertionGuardsItsNeighbours` (docx).

## Cost

As for documents-2.

## Independent check

The reproduction passes unchanged, and its replacement is as strict. For a document that a build of format 8 imported, see [word-new-1](word-new-1.md).
