# spend-new-1: after a restore of node groups, a date that was opened long before can be overspent

Open.

## How it showed
On the pool's model. Two fast clocks opened a later date, on which one shard gave its tokens to another. Tokens then moved on eight other days, and the giver was restored from before all that. When the date came, both shards spent those tokens.

## Cause
A date that comes back after a new timeline is checked against the transfers of its earlier days ([spend-2](spend-2.md)), but a book keeps those for only eight days.

## Tests
`TestBugADateThatWasOpenedLongBeforeARestoreIsOverspent` (`internal/core/pool`), expected to fail.

## Tried and failed
The check mends this within the eight days. Beyond them, the date could be refused. But any restart of two sites begins a timeline, so that would stop the pool for a whole day where nothing was lost.
Still to try: refuse only after `disk restore` or an override, or compare the date's quotas and totals, summed over all shards, with its limit.
