# history-starved-1: a heavy document's history was 503 for as long as anybody read a tiny one's

Found by a tester of the core.

## How it showed
With `--memory 256MB`, the history of a 22 MB document was "still indexing" for all of 150 s on an idle node, while a memo's was listed every 20 s.

## Cause
So heavy a replay starts only when there is no other. The memo's replayed text stayed in memory while it was read, and nothing made it leave.

## Fix
While a replay that a client waits for lacks room, the replayed texts that nobody waits for leave memory. And others of up to a thirty-second of the documents' share no longer count as company.

## Tests
`TestATextThatNobodyWaitsForLeavesWhenAReplayLacksRoom` and `TestAHeavyHistoryDoesNotWaitForATinyOneThatIsBeingRead`.

## Cost
Those texts are loaded again when they are next needed. The heaviest replay can have 1% of the budget beside it.
