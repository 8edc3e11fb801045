# clients-17: a failed `export` destroyed the earlier file, and `watch` exited 0 without reaching a node

Found by an independent check of f9f5be0.

## How it showed
On a full disk, a good export of 100,963 bytes was left with 4,096. `watch --timeout 2s` with no node running printed nothing and succeeded.

## Cause
`export` wrote over the file in place. `watch` took the end of its time for the user's wish to stop, whatever had happened.

## Fix
An export is written beside its file and renamed, as a backup is. A link is followed, and a device is still written directly. `watch` succeeds only if a node was still sending events when it ended.

## Tests
`TestAFailedExportLeavesTheEarlierFile`, `TestAWatchThatReachesNoNodeFails`.

## Cost
An export needs the right to make a file in its folder.

## Found by an independent check
`edit --mode if_unchanged` exited 0 when the edit was outdated and not applied. It still prints the answer, and now fails. Test: `TestAnEditThatIsOutdatedFails`.
