# spend-2: a restore or an override of node groups overspent the pool

Found by an independent check of f9f5be0.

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

## Found by an independent check
Three overspends were left. Each was shown on the pool's model, with a limit of 36, before it was mended (`pool/restore_test.go`).
- **A debt whose report was lost, restored on a later day** (42 charged). Before the doubt ends, all shards now add up each earlier date on which a doubted shard has debts (`pool/past.go`). What does not fit becomes an overrun. After a mere restart all fits, and is charged in full.
- **Midnight during the doubt** (48 charged). A check of tomorrow's transfers ended the doubt for a shard that was still on today. A check now names its day, and an account in doubt reports its day, so that all come to the same one.
- **A date that had been opened before the restore** (46 charged). A confirmation now records which dates were open by then. When one comes back, the shard is in doubt again, and that date's earlier transfers are checked. [spend-new-1](spend-new-1.md) is about those that are forgotten.

The same file tests negative claims and `shrinkToFit`, and draws restores amid wrong clocks. The simulator's `TestRestoresAndOverridesOfNodeGroupsOverspendNoDay` restores and overrides node groups from copies of different ages.

That costs one more round of reports before spending resumes, if debts of an ended day are open, and one wait when such a date is opened again. Reports have three more fields, and a confirmation and a book have a set of dates.

## Independent check
A second check read these three fixes, and drew restores over 24 days and 16 dates. The first two held. The third passed a take whose giver had forgotten the day, which is mended with spend-new-1.

A third check looked at the cost: one shard that cannot run, as after a further fault, stops all paid edits until it does, or is overridden. That wait cannot be avoided.
In `TestAShardThatDoesNotRunAfterARestoreMayHaveSpentEverything` (`pool`) the running shards give the very same reports whether the missing one has spent nothing or the whole pool.
