# wrapped-notes-1: on short lines, too many notes were misplaced in silence

## How it showed
Random redrafts that move and repeat phrases, in lines of a dozen words, left up to 1.3 notes in 1,000 firmly on the wrong word. The target is under 1.

## Cause
A note is firm if no other word could be its own. That judgement trusted neighbours which the comparison had put elsewhere, and passed over three kinds of rival.

## Fix
`rewrite/rivals.go` counts them all. [The figures and the variants](../../decisions/plain-rule.md#rivals-that-were-passed-over) are with the rule's.

## Tests
`TestANoteWithARivalIsListed` has a case of each kind. `TestRedraftsAreRightOrListed` measures the rate, on any text that `-corpus` names.

## Cost
Up to 1.8% of light rewrites list something, where the bound is 2%. Rewrites of four clauses list up to 14% more notes.
