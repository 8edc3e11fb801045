# override-new-3: many documents that were given up could keep a shard's histories from being copied

## How it showed
A lead from a tester, who read the code. It was not seen on real processes.

## Cause
Every 15 s, all the texts that an override had given up were queued to be asked for again, ahead of all histories, even if the last round had not ended.
Asking for 32 takes over a second. So with a few hundred in one shard the queue only grew.

## Fix
They have a queue of their own, which comes last, and is filled only when it is empty (`transfer/refill.go`).

## Tests
`TestATextThatWasGivenUpIsAskedForApartFromTheGaps` and `TestTextsThatWereGivenUpDelayNoHistoryAndAreStillAskedFor`.

## Cost
If a site turns out to have such a text, it is copied after the histories.
