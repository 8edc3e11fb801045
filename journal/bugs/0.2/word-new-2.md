# word-new-2: words written over hidden text were not in the clean export

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed

A plain edit replaced a note that was formatted as hidden with a price. A plain read had the price. The clean export did not, and the other export hid it.

## Cause

New words take the format of those that they replace or follow, and a plain read does not show formats.

## Fix

An edit whose words would be hidden, by their format or by a style, is logged with a layer that turns `hidden` off for them (`structure/hidden.go`).
Words in the midst of hidden text stay hidden, so that an amended note does not go to the other side in part.

## Tests

`TestWordsWrittenOverHiddenTextAreInTheCleanExport` (removed in 2b9baf69) (the reproduction, unchanged) and `TestNewWordsAreHiddenOnlyInTheMidstOfHiddenText` (removed in 2b9baf69), in `docx`.

## Cost

An edit of a document with structure, if it touches a change of format or a paragraph's start or end, reads some thousands of characters around it. See [known-43](known-43.md) for the time.
Words that an earlier build logged stay as they were.

## Found by an independent check

A hidden stretch that began over 32,000 characters before the edit was not seen, nor a layer that began over 2,000 before. The edit now looks back as far as the boundary that decides (`TestNewWordsAreNotHiddenAtTheEndOfALongHiddenStretch` (removed in 2b9baf69)).
A paragraph that is rewritten in the midst of a hidden layer, thousands of characters from both its ends, stays hidden.
