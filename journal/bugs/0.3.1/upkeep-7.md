# upkeep-7: a disk from before a restore and a site that had rebooted waited for each other

## How it showed
A tester started c on its disk from before a restore, while b rebooted. All three ran, two on good disks, and nothing could be saved.

## Cause
Site c set its shards aside only once both others were active. Site b could not be without c's promise.

## Fix
It is enough that both are whole on one timeline, and that one has kept running. That already shows which history goes on.

## Cost
None.

## Test
`TestAShardThatWasGivenUpIsSetAsideIfEitherOtherSiteHasKeptRunning`.
