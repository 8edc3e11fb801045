# documents-14b: a reverted row went into another row's cell

Found by an independent check of f9f5be0.

## How it showed

After `delete_row` and a revert, `Licence | 100` and `Support | 20` were one row, `Licence 100 Support | 20`.

## Cause

The operation removed the cells' marks, and a revert put back only characters.

## Fix

Deleting a row, a column or a table leaves a pin with each paragraph's fingerprint and mark. A revert that puts the same words back there has those marks in its suggestion (`internal/core/structure/former.go`). After a plain edit it uses the dead marks.

## Tests

`TestARevertBringsBackDeletedCellsAsCells` (conformance).

## Cost

A new kind of pin, the last that is free, which stays in the text. The cells come back without their characters' formatting and their objects.
They still come back as plain paragraphs if the author also changed their words or wrote in their place, if there were over 10,000, or if a build of format 8 deleted them.
