# restore-preview-1: a restore's preview left out the clauses that it would move

Found by a tester of the clients. It needed no fault.

## How it showed
A clause had been moved from the Tenant's duties to the Landlord's, and a fee changed. The dialog showed only the fee, and **Restore** moved the clause back too.

## Cause
The comparison took both texts as sets of lines.

## Fix
Only the longest series of lines that both have in the same order counts as unchanged.

## A bug in the first fix
A tester of it found that one "Included" fewer in a schedule put all the later ones out of step, so that 153 paragraphs seemed to change. Lines that occur once are now paired first, and the others between those.

## A bug in the second fix
A tester of it found that nothing was paired if no line between two changes occurred only once, as in two counterparts. Copies of a line are then paired in their order.
The test is "a comparison pairs lines though none occurs only once".

## Tests
"a comparison shows a paragraph that has moved", in `web/test/review.test.ts`.

## Cost
None.
