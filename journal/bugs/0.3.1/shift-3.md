# shift-3: a full restore never opened if one copy was from before an earlier restore

Found by a tester of the operator's tools. Release 0.3 passes its script.

## How it showed
One site's nightly backup had failed since an earlier restore, so its file had edits which that restore gave up. After a full restore from the nightly files, those shards answered 503 until an override.

## Cause
That replica rightly stopped, but was to be set aside only once another site had kept running. Both had restarted, and waited for its promise.

## Fix
It is also set aside if all three disks are restored ones, and the other two share a timeline. That leaves two copies and a blank disk, which is a full restore as before.

## Cost
A `given-up-*` folder at that site. If its copy has the highest ballot, as after an override, the shards still wait for an operator.

## What is left
The tester found two more cases, which 0.3 has too. Both wait, lose nothing, and open once that site starts on an empty disk.

- The other two sites have rebooted on their own disks. Nothing then shows that those are not the ones that were given up, so that wait is on purpose.
- The three copies are of three ages: after the earlier restore, the one that it restored, and one that it gave up. By reading, only one site is in a later view, so the third's replica never stops.
  It could stop on one site's word if all three are restored. That changes a rule of the views, and needs a model first. It was not tried.

## Tests
`TestBugAFullRestoreFromCopiesOfThreeAgesNeverOpens`, which is marked as expected to fail but does not always, and
`TestACopyFromBeforeAnEarlierRestoreIsSetAsideOnlyInAFullRestore`.
