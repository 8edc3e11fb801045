# references-sum-1: an export changed an agreed sum, as if it were a cross-reference

## How it showed

A tester of the clients and connectors found it. "The Buyer pays the sum in clause 2" was reworded to "The Buyer pays $2,000", and a clause was inserted above clause 2.
The export said "$3,000", and `update_references` wrote that into the text. "2%" and "2 years" fared likewise, and so did a digit that was typed beside a reference.

## Cause

A rewording changes only the words that differ, and a split looks for a field's words among the new ones. So the "2" stayed in its field, and only the characters within a field decided whether somebody had changed it.

## Fix

The words beside a reference decide too (`structure/setting.go`). It counts as changed, and goes out as plain text, if it has become part of a longer number or has gained a currency or a unit.
A bare number or letter also does if the word that introduces it is neither the import's nor one such as "clause", unless "above" or "below" follows. An import records a fingerprint of that word for each reference.
This is worked out when the text is read, so it holds however the words were changed, and an undo brings the reference back.

## Tests

`TestAReferenceThatHasBecomeASumIsNotOverwritten` and `TestASplitDoesNotMakeAReferenceOfASum`, in `docx`.

## Cost

About 30 bytes for each reference in an import's labels. Earlier builds pass them over.

The rule judges words, and its lists are mostly English. "See 2" that becomes "Under 2" is no longer brought up to date. A number that keeps the word before it, and gains a unit that is not listed, still is.
A reference that came in a tracked change, or was imported by an earlier build, has no record. Only digits, a currency or a listed unit beside it then count, and only once its clause has been renumbered.
