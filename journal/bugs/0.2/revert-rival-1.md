# revert-rival-1: no revert of an author worked once they and a rival had deleted the same long passage

Found by a tester of the core. It needed no fault.

## How it showed
Two authors deleted a schedule of 17,000 characters on one base. Every revert of the second that covered that edit got 413, for good.

## Cause
A history entry repeats only 16,384 characters that a rival had deleted first, and is then marked as cut. The revert gave up at any such entry, though it needs only the words that the edit really took out.

## Fix
It gives up only if some of those are missing.

## Tests
`TestARevertPassesALongDeletionThatARivalHadMadeToo`.

## Cost
None.
