# references-1: "clause 2.2" was brought up to date as "clause 32"

Found by a tester of the clients and connectors.

## How it showed
In a list whose levels each show only their own number and a full stop, a renumbered reference lost the stop between them, in the export and by `update_references`.
"Article II", once its clause had become "Section 1", went out as "Article 1".

## Cause
The full stop was cut from every level's label. And a reference kept its first word, whatever its clause's label had become.

## Fix
The stop stays where it parts two numbers. A reference that reads like a label of another level of the list is replaced whole.

## Tests
`TestAReferenceIsRenumberedInTheFormThatItHad` and `TestAReferenceFollowsItsClauseToAnotherLevel`, in `docx`.

## Cost
Earlier imports recorded such labels without their stops. See [references-7](references-7.md) for what that caused.
