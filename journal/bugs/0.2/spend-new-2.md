# spend-new-2: a date that came back could pass a limit that had been lowered meanwhile

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
On the pool's model. Two fast clocks opened a date, and 27 of its 36 tokens were spent. The limit was then lowered to 27. When the date came back, a node that had not heard of the change charged a 28th.

## Cause
Such a date keeps its old tokens until shard 0 makes the change again ([spend-8](spend-8.md)). Other shards wait for that only if shard 0's report tells them to, and any replica's report would do.

## Fix
Only one log may change the limit at a time. Once the clocks have gone back, that log begins each day with a change of nothing (`pool/standing.go`), and nothing is spent on the day without a report that has it.
A replica that has applied that entry has applied every earlier change. Every later one is for that day or a later one, and must gather the tokens that it takes away.

Next to it: before any rewind, a change could skip tomorrow, if another site's report of that day came while the change was being priced. Nobody would have made it again. Such a change now waits for the new day.

## Tests
In `pool`, `TestALoweredLimitBindsWhereItsReportIsLate`, `TestADateThatComesBackJustAfterALoweringKeepsToIt`, `TestALoweringAtASiteThatIsLateForTheDateBindsIt` and `TestAChangeOfTheLimitSkipsNoComingDateBeforeARewind`. The last three were seen to fail without this fix.
`TestTwoSitesBeginADayWithoutTheLimitsOwner` bounds the wait. The model now holds every payment to the limit that was last set, though its random runs did not find this bug.

`TestRandomClocks` demanded that all of a date's old limit can be spent, even where more than the new limit was spent already. One of its seeds now reaches that state, and it demands the refusal there.

## Cost
In a cluster whose day has ever gone back, there is one more entry a day, and requests for tokens wait at each midnight until it is committed and reported.
If the site that last changed the limit has just failed, they wait for a view without it, 1.2 s after it fell silent. A report has a new field.

## Tried and failed
Waiting for a report of the day from any replica of shard 0. That replica may lag. Nor would it do to prove it fresh, since a site that is late for the day can lower the limit afterwards.

## Independent check of the first attempt
Its wait made the model's random steps pay 42% less often on days after a rewind (1,355 times in 240 seeds, where it had been 2,330). A request in the model now waits as a real one does, and 3,556 are paid.
The model's last step had been changed to spend every quota without asking. That is as strict, since it spends at least as much, against the same limits.

## Found by an independent check
A reading found no way to overspend. But the wait at midnight has no bound if that site is slow and still heard: [spend-new-4](spend-new-4.md), since fixed.

The change to `TestRandomClocks` is as strict: it demands the refusal that the lowered limit requires. Its seed 41, which is beyond those that CI runs, fails because a refusal takes 70 ms where the test wants none.
A date has just come back, and the site's idle replica of shard 0 has yet to report the 407 tokens that it spent on it before. The edit waits for that report, and is then rightly refused. The test is left as it is.
