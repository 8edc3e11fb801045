# lost-hold-1: an edit that lost its ID had ended its hold

Found by a tester of the core.

## How it showed
An edit named a hold of 100 tokens, and raced with another content under its ID at another site. It got 409. The hold was gone, another agent spent the tokens, and the same edit under a new ID got 429.
Sent a second apart, the two left the hold alone. Nothing was overspent.

## Cause
The loser's charge became a release (`Op.ForNoOp`), since later entries of its log might have spent what it freed.

## Fix
They no longer can. Until a charge is applied, its site counts the larger of the charge and its hold, in its quota and under each cap of a budget (`book.keepBack`).
So a charge that is struck leaves nothing behind, and the hold stands as it was. The applied books have no new kind of op, and commute as before.

Each site works out a no-op for itself, and one may have done so before an upgrade. So new charges have a mark, and one without it still becomes a release.

A reservation under the hold's ID waits until the charge is applied. At first it got 409 at once, though the hold might come back, which a tester of the fix found (`TestTheRetryOfAReservationWaitsForAChargeThatMayBeStruck`).
After a jump of the clocks it could also have taken the old hold's place, whose tokens would have stayed held.

The other way was to turn the charge into a hold of its own size. That needs a new op, and takes the rest of the hold from an agent whose next edit is dearer.

## Cost
What an edit leaves of its hold can be spent a round trip later than before, which is still before its acknowledgement. The mark takes no room: it is in the byte that names the hold's copy.

## Tests
`TestAnEditThatLosesItsIDLeavesItsHoldWhole`, and `TestStruckChargesOverspendNothing`, which strikes charges at random from sites that spend all that they can. It fails if nothing is kept back, in the pool or under a cap.
The scenario `bug-no-op-settlement` used to require that the hold be gone and its rest spent. It now requires that the hold stand, and that the rest be refused.
The tester's case, on real processes, showed in 4 of 4 races before and in 0 of 4 after.
