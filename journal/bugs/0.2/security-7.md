# security-7: one suggestion made every export of its document take gigabytes

Found by an independent check of f9f5be0.

## How it showed

Four million suggested line ends, in a document of 18 characters, took an export past three times the budget.

## Cause

The estimate counted only the agreed text's paragraphs.

## Fix

It also counts the line ends in suggestions and comments, before it decodes any. A clean export reads neither.

## Tests

`TestASuggestionOfMillionsOfLinesLeavesAnExportWithinTheBudget` (attack).

## Cost

Until such a suggestion is rejected, an export that is not clean gets 413, which says so.
