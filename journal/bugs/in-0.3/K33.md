# K33: a slow link is not routed round

**Open.** Known from the project's own documents and journal.

## How it shows
Messages keep to a link that takes seconds, though the way by the third site is quick.

## Cause
A relay is chosen only for a link that does not work at all. Nodes advertise whom they reach, and not how quickly.

## Fix
No fix was tried.

## Test
`TestBugASlowLinkIsNotRoutedRound` is marked as expected to fail.
It asks the link policy for its route. Staleness as packet loss begins is not shown: that needs the kernel's TCP.
