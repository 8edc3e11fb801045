# word-covered-insertion: a tracked insertion was exported in a cell that Word hides

## How it showed

A tester of the Word fixes noticed it, and a test confirmed it. A file had a tracked insertion in a cell that the one above spans. It was listed as a suggestion, but the export kept the cell merged, so "Accept all" in Word agreed to words that nobody there could see. A suggestion that was made here was exported rightly.

## Cause

A cell became one of its own only if its paragraph had changed since the import.

## Fix

A tracked insertion has that effect too (`hasWordsToShow` in `docx/export.go`).

## Tests

The last case of `TestACellThatIsGivenWordsIsNoLongerCovered`, in `docx`.

## Cost

Such a file's table does not go out byte for byte as it came. Its paragraphs do.
