# references-6: a true reference was taken for a sum, and not brought up to date

A tester of the fix of [references-sum-1](references-sum-1.md) found it. That fix caused it.

## How it showed
In "Clauses 1 (Term and Termination) and 2", the caption was changed. After a renumbering the export had a plain "2", which named the wrong clause.

## Cause and fix
The caption's last word was taken for the one that introduces the reference. Captions in brackets, "nor" and "No." are now passed over, and "Ziff." names a clause.

## Test
`TestAReferenceInAListFollowsItsClause`, in `docx`.

## Still open
Other new words still have that effect, as in "clause 1 and, where relevant, 2", "s. 2" and "clauses 1 and 2 time is of the essence": `TestAReferenceFollowsItsClauseOnceConfirmedWhateverIsTypedBeforeIt`.
No list of words tells all of these from a sum. The earlier fix stays, since an export that changes an agreed sum is worse.

## Since 0.3
It stays a field, and follows its clause once a person has confirmed it. `TestAReferenceFollowsItsClauseOnceConfirmedWhateverIsTypedBeforeIt`.
