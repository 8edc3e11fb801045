# ledger-6: a takeover beside one reboot warns of lost edits (open)

Found by a tester of the core. Nothing is lost.

## Cause
Any view with two new incarnations begins a timeline, even if the third is a voter that has kept running. The old host's copy is then from another timeline, so it is set aside.

## Why it is open
Each participant works the timeline out for itself, so mixed builds would install different views under another rule. That needs a format. It was not tried.

## Test
`TestBugATakeoverAsARetiredSiteRebootsBeginsATimeline`.
