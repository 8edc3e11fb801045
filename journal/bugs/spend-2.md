# spend-2: a restore or an override of node groups overspent the pool

Also known-21.

## How it showed
Six disks were saved one after another while the pool ran dry, and restored. Agents came back once every node was ready, and the ledgers came to 1,080,000 of 1,000,000. An override did the same. `GET /v1/pool` was then 503 for the rest of the day.

## Cause
One shard came back from before it gave some tokens, and another from after it had taken and spent them. The taker did put them back, but the giver could spend them first.

## Fix
A shard that begins a new timeline is *in doubt*, which its book remembers (`pool/timeline.go`). While any shard is, no account that knows of it spends, settles a hold or pays a debt, and tokens go only to accounts that know of it too.
Each account reports against which timelines it has found a give for all that it has taken. When every member of every shard has, the doubt ends, and an entry confirms that.

Next to it:
- What a lost give for later dates had brought to today's date is now put back too.
- A restored shard could take its own lost gives from the board. The new model found that.
- A board ignored a shard after an override to an earlier view than it had heard of, and could keep a limit that the override had given up.
- If the pool cannot cover a debt whose report was lost, the excess becomes an overrun.

## Tests
`TestARestoreOfNodeGroupsDoesNotOverspendThePool` and `TestAnOverrideInNodeGroupsDoesNotOverspendThePool` (`internal/check/spending`).
`TestHostileClientsMakeAndDestroyNoTokens` restores single shards at random, and `TestHostileClientsFindWeakenedRules` shows that it overspends without the doubt.
`TestARestoredShardDoesNotTakeItsOwnLostGive`, `TestTheBoardFollowsAnOverrideToAnEarlierView`.

## Cost
A restart of two sites at once also begins a timeline, since a node cannot tell its disk from an old copy. Requests for tokens then wait until all 64 shards run and have reported, or get 503. Edits that cost nothing do not wait.
After three restarts of all sites on the standard links, the first paid edit took 0.14 to 0.31 s from readiness.
A new op, new fields in reports and asks, and one at the end of a book.

The transfers of days that have ended are not checked. So a debt from before a backup, whose report was lost, can take its own day over the limit if the restore comes on a later day. So could two wrong clocks that open such a day again.
