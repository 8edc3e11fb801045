# known-41: a named version that got 200 could come to mean another text

Found by an independent check of f9f5be0.

## How it showed
Two versions raced for one name while the third site was away. Both got 200, and the name gave only one of them. The promise had been narrowed to allow that.

## Cause
That of [promises-4](promises-4.md): any site logged the copy, under one fixed ID, so two honest clients met the rule for one ID with two contents.

## Fix
The same: only the decider logs it, and another site first takes that role. The promise is as it was. Rivals that an earlier build kept are still shown.

## Tests
`TestOfVersionsThatRaceOneGetsTheName` pauses each site in turn.

## Cost
Naming a version at a site that does not decide takes two more commits, and moves the shard's decider. Beside a decider that has just stopped it waits for a view change, and can get 503.

## Tried and failed
The report also names reverts, whose two sets of suggestions may both be kept. That is the general case, [replication-9](replication-9.md), and was not changed.

## Independent check
The rule in `verify` is strict again: two versions under one name are convicted, whatever site was lost (`TestTwoVersionsNeverShareANameThoughASiteWasLost`).
