# word-new-7: a suggestion beside hidden text was exported as a hidden insertion

## How it showed

A tester of the clients and connectors found it. " plus interest" was suggested just after a hidden run. A reader of the redline could not see it, though accepted here it was visible, and went out in the clean export.

## Cause

The export gave a suggestion's words the format of their neighbour, without the rule that new words are hidden only in the midst of hidden text.

## Fix

The export and an edit now ask the same rule (`mustReveal` in `structure/hidden.go`).

## Tests

`TestASuggestionIsExportedAsHiddenOnlyIfItWouldBeOnceAccepted` (removed in 2b9baf69), in `docx`.

## Cost

An export with suggestions goes through the document's runs once more.
