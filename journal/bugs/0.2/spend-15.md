# spend-15: a model's name put a formula in the CSV

Found by an independent check of f9f5be0.

## How it showed
The model `m;=6*7;` was written as it was. A spreadsheet that splits at `;` or at a tab got a cell that begins with `=`.

## Cause
Only a cell's first character was looked at.

## Fix
An apostrophe also goes before a formula that follows any character at which a spreadsheet may split.

## Tests
`TestAModelsNameIsNoFormulaInTheCSV` (`internal/check/spending`).

## Cost
None.

## Found by an independent check
A name that began with a tab or a carriage return got its apostrophe only before that, so a split there still left a formula. It now gets both (`TestAFormulaAfterALeadingTabIsEscapedToo`).

A further reading of that change found no way past it.
