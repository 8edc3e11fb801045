# check-5: once versions expire, a site that has fallen behind can stay behind (open)

The fix of [known-2](known-2.md) brought it in. It is what is left of [check-4](check-4.md).

## How it showed
Under `verify --seed 519943 --faults extended,hung-disk,short-disk --secure --tools --range-watchers 4 --duration 240s`, from about 190 s on, sites that had restarted answered 503 `overloaded` to most edits.
One did so for 60 s, 35 s of it after the load had ended. Nothing was lost. That run was not profiled, so the cause below is inferred for it, and shown only by the test.

## Cause
The search for covering patches ends at a character that all their bases show. A purged segment no longer says when it was inserted, so nothing ends the search if one of those bases is older than the last purge.
One such patch makes every edit that had not seen it, and that has a deleted neighbour, read the text back to its start: 5.5 ms in place of 0.09 ms, in 3 MB and 20,000 edits behind.

## Fix
Beyond the first character that the other bases show, the search looks only for the patches of the pages whose base is that old. In the test such an edit now takes 0.11 to 0.14 ms, against 0.04 to 0.05.
**That does not end the stall.** The seed above, run once since, had 977 stalls in place of 1,703, at Kestrel Bay until at least 294 s, and nothing wrong. So there is another cause, or more of this one. That run was not profiled either.

## Tests
`TestAPatchOnAPurgedBaseSlowsOtherEditsLittle`. It is the reproduction, with its workload and its limit, but counts the processor's time and not the clock's.

## Cost
None. Such an edit still visits every leaf to its left, and saves less if most pages have so old a base.

## Tried and failed
Passing over claims that both open and close a patch saved nothing in that test.
