# word-new-42: a clause that was deleted in two steps left its note to the next

## How it showed

The author of the fix of [word-new-41](word-new-41.md) found it with random histories. One edit deleted a clause's words, and another its `\n`.
Its note came back, in the next clause, once that clause's first words were rewritten. If the clause had ever been moved, the note was there at once.

## Cause

The second edit took every dead pin at its start for one of an earlier paragraph's, and cut nothing. The note was hidden only while it lay at a paragraph's start, beside the struck mark, and a copy never was.

## Fix

It cuts those whose source comes after the dead marks there (`itemsCutWith` in `structure/struck.go`), as a rewrite already reckoned.

## Tests

`TestAClauseThatLosesItsWordsAndThenItsEndTakesItsNoteAlong`, in `docx`.
Of 6,000 random histories of a restore beside another edit, 27 had brought back a note that the other had deleted. 5 still do, and did before.

## Cost

None. A note that an earlier build left in this way stays as it is.

## Still open

In each of those 5, one site deletes a clause's words and then its `\n`, while another restores. The clause's note is back without its words.
Since the fix of [word-new-38](word-new-38.md), 45 more of the 6,000 have the note back, but with its word, which the restore wrote again. That is no fault.
`TestARestoreDoesNotBringBackTheNoteOfAClauseThatIsDeletedInTwoStepsMeanwhile` shows the first kind. No fix of this was tried.

## Since 0.3
A restore writes only the places that differ. `TestARestoreDoesNotBringBackTheNoteOfAClauseThatIsDeletedInTwoStepsMeanwhile`.
