# undo-reference-3: references name a clause that was added after theirs

## How it showed
Found by a tester of the fix of [undo-reference-1](undo-reference-1.md), which brought it in. Delete a whole clause, type at the start of the next, replace that one's old words, and add a clause at its end. References to it then name the added clause, in the clean export too.

## Cause
The typed words go before the deleted clause's mark. That then lies in the middle of a paragraph, beside a deleted bookmark, and `wasJoinedOn` takes it for a join.

## Fix
An LF at a paragraph's end no longer counts as parting one.

## Test
`TestAReferenceDoesNotPassToAClauseThatIsAddedAfterItsOwn`.

## Cost
None was seen: a join that took all of the clause's words is still undone rightly.
