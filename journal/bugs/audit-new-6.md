# audit-new-6: audit records behind one that no disk has are not passed on (open)

## How it showed
The author of the fix of [audit-new-3](audit-new-3.md) noted it, and a tester of that fix saw three sites answer with different logs. It takes a record that is lost on every disk.

## Cause
A node asks for each stream from its first missing record, and gives it only up to its own. Later records stay on the disks that have them, and are served only there.
A gap that can be filled hides them too, for a moment: with seven damaged blocks at each site, one node answered without 95 records before it had them all.

## What was tried
Nothing yet. Nodes would have to tell each other their gaps, which changes the protocol.

## Test
`TestBugRecordsBehindOneThatNoDiskHasAreNotPassedOn`.
