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

## Test
`TestACopyFromBeforeAnEarlierRestoreIsSetAsideOnlyInAFullRestore`.
