# check-5: once versions expired, a site that had fallen behind could stay behind

Found by an independent check of the fixes.

The fix of [known-2](known-2.md) brought it in. It is what was left of [check-4](check-4.md).

## How it showed
Under `verify --seed 519943 --faults extended,hung-disk,short-disk --secure --tools --range-watchers 4 --duration 240s`, from about 190 s on, sites that had restarted answered 503 `overloaded` to most edits.
One did so for 60 s, 35 s of it after the load had ended. Nothing was lost.

## Cause
The search for covering patches ends at a character that all their bases show. A swept segment no longer says when it was inserted, so nothing ended the search if one of those bases was older than the last sweep.
At Peak some always are, so an edit that was merged late read the claims of every leaf back to the text's start. That took 80% of the time spent merging, in three profiles of the stall.
With the covering rule taken out, the same seed kept every promise.

## Fix
Once for each sweep, a text measures how many swept, undeleted characters lie between the ends of each patch (`text/claim_reach.go`). A search ends when it has passed more than the longest such reach.
That bounds the work and not what is found, so sites need not agree on it, and neither the rule nor any format changes. The seed then kept every promise.

## Tests
`TestPatchesOnPurgedBasesAllThroughTheLogSlowOtherEditsLittle`: an edit that is 100,000 behind takes 0.07 ms, and 19 ms without the fix. `TestAPatchOnAPurgedBaseSlowsOtherEditsLittle` is the first reproduction.
`TestAPatchThatReachesOverSweptWordsIsFound` fails if the search ends too soon.

## Cost
The first search after a sweep has begun reads the whole text and its claims once, if some base is that old.
A patch that reaches over a large swept paste still lengthens the search of each edit that had not seen it, by the length of that paste. So does a stretch in which no swept character is left.

## Tried and failed
Looking only for the patches of the log's pages whose base is that old. That passed the first test, which has one such patch, but the seed still had 977 stalls, and 184 in a second run: the search still read the claims of every leaf.

## Independent check
The bound held. A build that repeated every search with no bound found the same patches in over 40,000 searches of the model's random histories (from seed 100000), 1,700 of them with a reach above zero.
By reading, the measure stays an upper bound through later edits, copies, joined leaves and a cold history.
But a stretch with no old character is common at Peak, and [makes returns late](stalls-new-1.md).
