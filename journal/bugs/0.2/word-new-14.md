# word-new-14: a suggestion did one thing to a footnote if it was accepted here, and another in Word

## How it showed

The author of the fix of [word-new-5](word-new-5.md) found it, with a tester's random files. A suggestion to delete a clause took its note away here, but left it in the export's accepted view. A note within replaced words came after the new ones here, and before them there.

## Cause

The export wrote a suggestion as a deletion and then an insertion, and left the items among the deleted words as they were.

## Fix

The export asks where the patch would leave each item (`structure/landing.go`), by the code that completes an edit. It writes the new words around the items to match, and marks an object that would go as deleted.

## Tests

`TestASuggestionDoesTheSameToNotesWhetherItIsAcceptedHereOrInTheExport`, in `docx`. It also passed with 1,500 seeds.

## Cost

Such a suggestion can be several tracked changes in Word. Each patch is judged alone, so two that touch one note may still differ from their acceptance together.

## A regression

A tester of the fix found that it made an export quadratic: with 10,000 clauses deleted and suggestions to delete 5,000 more, each with a note, the answer was 503 after 15 s. The record of what had been deleted was read again for each patch. An opened document now keeps it. `TestEarlierDeletionsDoNotMultiplyTheWorkOfExportingSuggestions` compares the bytes allocated at two sizes.
