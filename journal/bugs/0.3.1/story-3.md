# story-3: a counter-proposal was applied although its suggestion was rejected

Found by a tester of the core.

## How it showed
A counter-proposal raced with a decision at another site, or was logged just before a cut. Both succeeded, and no conflict was listed.

## Cause
It was an ordinary edit, which the deciding site did not order.

## Fix
Only the decider logs one, and only if it has given no verdict. It then decides nothing about that document until its text has the edit.

## Cost
A site that does not decide first asks for that role, which takes a round trip. That document's decisions pause for another.

## Tests
`TestOfACounterProposalAndADecisionThatRaceOnlyOneSucceeds`.
