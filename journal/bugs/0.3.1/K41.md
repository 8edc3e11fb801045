# K41: a date that the clocks come back to can lose tokens (partly fixed)

## How it showed
The documents gave it as a limit. Its name in the known issues is `clocks-3`. It was shown on the pool's own code only.

## Cause
A shard keeps its transfers for eight days on which it moved tokens. It grants nothing that it cannot check.

## Fix
A book keeps the transfers of up to eight days whose dates are still to come, as it does their draws. So a date that wrong clocks opened early has the rest of its tokens when it truly comes.
They are a field of their own in the checkpoint. Release 0.3 drops it, and then knows that it has forgotten them. Among the ended days, they would have made it take forgotten days for empty ones.

## What is left
A date that the clocks go back to by over eight days, or a ninth that was opened early. Each needs clocks that are wrong for over a week, or by as much. Any bound leaves such a case, and it refuses.

## Cost
Up to 25 KB a shard, after clocks have run ahead.

## Tests
`TestADateThatWasOpenedEarlyHasTheRestOfItsTokensWhenItComes` and `TestSitesThatDifferInTheirEarlyDaysOverspendNoDate`. `TestBugADateThatTheClocksGoFarBackToLosesTokens` shows what is left.
