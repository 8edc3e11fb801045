# references-sum-2: an export changed a number that was no longer a reference

A tester of the fixes of [references-lost-1](references-lost-1.md) and [references-sum-1](references-sum-1.md) found it.

## How it showed
"as in clause 2.1." was replaced by "EUR 2.1.", and a clause was inserted above. The export said "EUR 3.1". "Schedule 2", "WCAG 2.1" and "clause 1.2" fared likewise.

## Cause
For `replace` in its default mode, the fix of references-lost-1 caused it: a full stop behind the number was enough for the field to follow. In the modes that change only what differs it was older. Any naming word would do, and a number such as 2.1 was not judged by the word before it.

## Fix
A reference to a number follows a quotation only if the word before it is the same. In any mode, it counts as changed once that word has become an abbreviation in capitals, or has gone from "clause" or the like to "Schedule" or the like.

## Tests
`TestAPatchThatQuotesASentenceMakesNoReferenceOfAnotherNumber` and `TestAReferenceThatHasBecomeASumIsNotOverwritten`, in `docx`.

## Cost
More of [references-5](references-5.md#still-open) is open again. Of the 400 random histories of references-lost-1, which also put new words just before the number, 71 now lose a reference or a link. It was 382 before that fix, and 24 after it.

## Still open
A number that an edit leaves untouched is still overwritten in "section 2 of the Sale of Goods Act", "version 2.1", or with "1." typed before it. So is one that is quoted with the word before it. `TestAReferenceThatIsRewordedToNameAStatuteIsNotOverwritten` shows the first.
Both fixes judge by lists of words. Each stricter rule also stops true references from following their clauses ([references-6](references-6.md)).

## Since 0.3
A reference in a paragraph that has been reworded is listed, and not overwritten. `TestAReferenceThatIsRewordedToNameAStatuteIsNotOverwritten`.
