# reset-return-1: a receiver on one core is still taken for a full line

**Open.** Known from the project's own documents and journal.

## How it shows
A return took up to 4 s on one core: see [what was left](../reset-return-1.md#left).

## Cause
The donor takes a busy receiver's late answers for a queue on the line. That this explains the runs on one core is inferred, since they have no trace.

## Fix
The earlier entry lists the rules that were tried. No other was.

## Test
`TestBugAReceiverOnOneCoreIsTakenForAFullLine` is marked as expected to fail.
It has three times the delays of the passing test. In 13 of 200 seeds, 16 MB take over 3 s on a line with no limit.
