# story-7: one lost disk during a takeover left shards waiting for an override

## How it showed
A tester saw it twice: a node stopped, its neighbour took over on a narrow line, and another site lost its disk. The script seldom shows it, so that these two had the cause below is the tester's guess. The simulator shows that cause for certain.

## Cause
The stand-in promised a view, which the other two installed and it did not. Its disk then still counted as blank, and the lost one made two.

## Fix
A stand-in is no lost disk if a voter that has kept running has installed a view that lists it, and it is still the registered disk. That view began with all that the site had helped to commit, and the site has not voted since, so that voter has every commit.
The model now has stand-ins. The rule holds in 10 million states and 200,000 walks, with two sites on disks that are known to be bad. To excuse a stand-in once it is only registered loses an entry.
With seals left on other machines the walks find a loss, but that is an old disk which nothing marks, beside a lost one.

## What is left
If the third site has restarted without its seal too, they still wait.

## Cost
None. A proposer of 0.3 waits as before, and accepts the proposal of a newer one.

## Tests
`TestOneLostDiskBesideAStandInThatNeverInstalledStopsNothing` and `TestAStandInThatWasInAViewIsNoLostDisk`.
