# documents-15: an import hid a clause, one date emptied the list of suggestions, and a long paragraph was dropped

Found by an independent check of f9f5be0.

## How it showed

Paragraphs in `mc:AlternateContent` were exported but neither shown nor reported. A change dated in the year 10000 made the list an empty 200. A paragraph of 90,000 tabs became a space in the clean export.

## Cause

Only embedded documents were reported among what lies between paragraphs. The date could not be written. The parser that the clean export used hid its error at 250,000 nodes.

## Fix

Any words between paragraphs are reported in `kept`. Such a date is left out, at the import and in lists. The clean export streams each paragraph, and fails if it cannot read one.

## Tests

`TestAnImportReportsParagraphsInAlternateContent`, `TestSuggestionsAreListedDespiteAnOddDate`, `TestACleanExportHasAVeryLongParagraph` (conformance).

## Cost

None.

## Names that share a checksum

This last part is not about Word files. A patch knew its author by a CRC-32 of the name, so two such authors were taken for one, and "6045 days" had no conflict.
It now has a second, unrelated hash too, so two names are confused once in 2^63. A patch of format 8 has only the first, at every site.
`TestAuthorsWhoseNamesShareAChecksumConflict` is the reproduction, unchanged. The cost is 4 bytes for each patch in the window (1 MB at Peak), and a flag in images.

Those 4 bytes moved two tests. `TestAFloodIsSlowedDownAndNeverStopsItsDocument` showed a real fault: a rate limit began with nothing earned, so the document took no edit for 250 ms. It now begins with a burst, and the test is unchanged.
In `TestATextIsTheSameThroughSavesEvictionsAndRestarts`, one seed's text was no longer worth an image. After the same steps, the test now adds edits until there is one, and asserts the same.

## Found by an independent check

Any other value that could not be encoded still gave an empty 200. Such a response is now broken off (`TestAnAnswerThatCannotBeEncodedIsNeverTakenForAWholeOne`). The hidden clause was reported, but still went out in a clean export: see [documents-8](documents-8.md).
A text box could also hide as the first alternative of an emoji. It is now shown as an object (`TestATextBoxCannotPassForACharacter`).
