# check-5: once versions expire, a site that has fallen behind can stay behind (open)

The fix of [known-2](known-2.md) brought it in. It is what is left of [check-4](check-4.md).

## How it showed
Under `verify --seed 519943 --faults extended,hung-disk,short-disk --secure --tools --range-watchers 4 --duration 240s`, from about 190 s on, sites that had restarted answered 503 `overloaded` to most edits.
One did so for 60 s, 35 s of it after the load had ended. Nothing was lost. That run was not profiled, so the cause below is inferred for it, and shown only by the test.

## Cause
The search for covering patches ends at a character that all their bases show. A purged segment no longer says when it was inserted, so nothing ends the search if one of those bases is older than the last purge.
One such patch makes every edit that had not seen it, and that has a deleted neighbour, read the text back to its start: 5.5 ms in place of 0.09 ms, in 3 MB and 20,000 edits behind.

## Fix
None yet. Beyond the first character that the other bases show, the search needs only the patches of the few pages whose base is that old, and a leaf's claims are sorted by patch.

## Tests
`TestBugOnePatchOnAPurgedBaseSlowsEveryEditThatHadNotSeenIt`.

## Cost
None.

## Tried and failed
Passing over claims that both open and close a patch saved nothing in that test.
