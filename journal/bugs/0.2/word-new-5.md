# word-new-5: accepting a tracked change moved its footnotes, and destroyed its cross-references

## How it showed

A tester of the clients and connectors found it. If the words that an imported change deleted held a footnote or a field, or a bookmark began just before it, then every item of its insertion was at the insertion's end once it was accepted.
A footnote then lay in the next clause or row, and a cross-reference was plain text.

## Cause

Items keep the order of the import, so each was moved up to the one before. That was done first, while the removed items still counted, and before the others had been put on their own side of the insertion. The pins of both lie behind the new words.

## Fix

The order is enforced last, and only by the items that are still there (`structure/item.go`).

## Tests

`TestAnAcceptedInsertionKeepsItsItemsWhateverLayBeforeIt`, in `docx`.

## Cost

None. It changes only how pins are read, so it mends documents that already had the fault.
