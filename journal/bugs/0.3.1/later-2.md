# later-2: a true reply was refused as our own copy

Found by an independent check of the later fixes.

## How it showed
A reply without our mark got 422 if its change had the next ID after ours.

## Cause
The fix of files-4 knows an export by the IDs of its changes, and a turn used the same ones.

## Fix
A turn's IDs begin above all of an export's.

## Cost
Such a reply to a turn that 0.3 sent still needs `force`.

## Tests
`TestAReplyWithNoMarkMayCountOnFromTheIDsOfOurChanges`.
