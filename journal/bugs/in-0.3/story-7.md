# story-7: one lost disk during a takeover left shards waiting for an override

## How it showed
A tester saw it twice: a node stopped, its neighbour took over on a narrow line, and another site lost its disk. The script seldom shows it, so that these two had the cause below is the tester's guess. The simulator shows that cause for certain.

## Cause
The stand-in promised a view, which the other two installed and it did not. Its disk then still counted as blank, and the lost one made two.

## Fix
A stand-in is no lost disk if a voter that has kept running has installed a view that lists it, and it is still the registered disk. That view began with all that the site had helped to commit, and the site has not voted since, so that voter has every commit.
The rule was argued and simulated, and not modelled: the model has no stand-ins.

## What is left
If the third site has restarted without its seal too, they still wait.

## Cost
None. A proposer of 0.3 waits as before, and accepts the proposal of a newer one.

## Tests
`TestOneLostDiskBesideAStandInThatNeverInstalledStopsNothing` and `TestAStandInThatWasInAViewIsNoLostDisk`.
