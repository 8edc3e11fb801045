# The pool: two wrong clocks

Status: stands.

**The problem.** A check from outside ran two sites a year fast for a few seconds. The pool's day stayed a year ahead, through a restart of everything,
and once that day was spent every paid edit got 429. Nothing named a clock. The day could not simply go back: the book kept quota for one open day,
and opening a day refilled it, so a day that opened twice would have been spent twice.

## The design

**A date is not a day.** A *date* is a period on the calendar. A *day* is one opening of a date, and also counts how many times the clocks have gone back (its *rewinds*).
Days are ordered by rewinds first, so the open day still only grows. Everything that relied on that is as it was: holds, the counters of gives and takes, the board, asks, and drafts.
A rewind needs no agreement. Any gate may start one, two gates that do so at once reach the same number, and the others learn of it from the board.

**Quota belongs to a date.** Each book has a calendar with every site's quota on every date, as runs of dates. Ops only add to it, so they commute, and an epoch splits every run afresh.
A date that is opened again has what was left in each of the 192 accounts. Nothing is summed and nobody waits.

**A change of the limit skips the dates that were opened.** This was the hard part. To lower the limit, accounts give up tokens for "every later day".
If one of those days was opened early and spent, the giver does not have them, and the taker would spend them a second time.
So each such give, take and change carries a set of dates that it leaves alone. A giver's set has every date that its shard has opened; a taker's has every date that any report has named, and so includes the giver's.
A set has at most eight ranges. Filling in a gap is always safe, and the gaps that are long or near today are kept.

**The gate** goes back when every clock of two sites has been more than 2 s before the day's start for one to two seconds. Going forward needs two sites after midnight and going back needs two before it,
so clocks that are merely skewed cannot do both. Safety does not rest on the gate at all.

Only the chosen design was built. These were rejected by reasoning:

| option | why not |
| --- | --- |
| On reopening, add up what all 64 shards spent, and split the rest | Every shard must first close the old day, so one shard that is down stops the whole pool. After a rewind that holds for every date up to the furthest one opened. |
| Each account deducts its own spending from a fresh share | After a change of the limit has moved shares, one account is in debt while another spends the same tokens. The model catches this as "a take for later dates excepts only today". |
| A whole purse, with its counters, for every date | Up to 384 counters a date in every checkpoint. Keeping only the highest dates would drop the true one first. |
| Changes of the limit apply only beyond the furthest date opened | After a jump of a year, the limit could not be lowered for a year. |

## How it is checked

- **The model** (`internal/core/pool/model_test.go`) runs the real accounts and boards of three shards with no gate and no timing. Each site takes any of four dates for today, after any number of rewinds.
  Entries and reports arrive in any order, among holds, changes of the limit, epochs and restarts that forget every rewind. It counts each date's tokens without the books, and at the end opens every date again and spends all that it can.
  It catches each of eight weakened rules within the first ten seeds. `go test ./internal/core/pool -run NoDateIsOverspent -seeds N` runs ten times N seeds.
- `TestRandomClocks` adds jumps of two clocks to the random faults of all 192 accounts, and then requires that every token left on the true date can be spent.
- The simulator has the story `two-fast-clocks`, seeds from 9,000,000,000,000 in which two clocks jump among six dates beside its other faults, and four new mutants. Its older seeds already slowed two clocks at once, and so now rewind too.
- `TestTheDayFollowsTwoClocksBack` does what the check did, on real processes with `--clock-offset`.

## What went wrong

- **Tokens in transit were lost.** We first let a day's counters end with it, as at midnight, and took the loss for negligible. The simulator stranded 28 tokens in its 45th clock seed, and one large edit that is overtaken by a jump can strand most of a day.
  A book now keeps the counters of the last eight days on which tokens moved, and takes what is left in them when their date opens again. A take now states its gain and not a total, so that it commutes even when its counter is forgotten.
- **Two gates undid each other's work.** One learned from the board that the day had jumped ahead, while its reading of a fast clock was still from before the jump. It went back, the other went forward again, and so on: one seed had six rewinds for three jumps, which used up those eight days.
  A reading now moves the day only if it was asked for after the gate was last told of a newer day.
- **One weakened rule overspent nothing.** A give that excepts too few dates only loses tokens, since the taker's set still protects them. It does leave the giver's quota negative, which the model now checks as well.
- **The simulator's rule for holds had to learn of rewinds.** In seed 500000001837 two slow clocks take the day back, a hold lapses with its day, and its edit gets 429 from a dry pool. That seed passed while the day could not go back.
  The rule that a hold covers its edit now ends at a rewind, as it does at midnight, and is not applied once two clocks have been fast. It is applied again to holds made after a rewind.
- Closed holds' IDs are remembered by the wall clock, so after a year's jump none would have been remembered for a year. A rewind now starts that memory afresh.

## Tokens for later dates that were in transit

We knew that these were lost for a date that opened between their give and their take, and took that for negligible too. Seed 9000000300574 showed that it is not.
A site gave 335,947,195 tokens towards a lower limit, for every date but 20823. The clocks then went back to 20822, so the take left both dates alone, and 20822 lost those tokens, a ninth of its limit.
The lost site in that seed had nothing to do with it, and an ordinary midnight does the same. We found this by printing every op of the seed with the calendar after it.

Each run of dates in the calendar now also counts what was given and taken *in advance* for those dates. A report has the gives for its date. If they are more than the taker has counted for that date,
it logs a *claim* for the difference, which is good for that date alone. Both counts are sums of ops, so they commute, and a taker's never passes its giver's.
A report shows only committed gives, and a claim opens its date, so no later take brings the same tokens to it again. The new op and the counts changed the format.

| option, rejected by reasoning | why not |
| --- | --- |
| A take leaves alone only the dates that its giver's gives did | One counter sums the gives of three logs, which may fall on both sides of midnight. The loss would be rarer, and not gone. |
| A counter for each set of dates | Old counters must be forgotten, and the tokens in a forgotten one would be lost for every date. |

The model catches two more weakened rules, and the mutant `bug-unclaimed-advance` puts the bug back.

## Two clocks that were wrong one after the other

Seeds 302425 and 312868 took the day back though no two clocks were ever wrong together. In both, a gate had heard a slow clock, and then nothing more from that site, whose clock was put right.
Just under two seconds later the reading still counted, and a second clock had gone wrong. Nothing was overspent, but charges would have gone to a date long past.

We could have let the simulator's rule allow two seconds between the faults. We kept the rule and changed the gate: each of the two clocks must have been read after the other was first seen to be behind.
That costs a true rewind at most one more probe. Two clocks that take turns to be wrong between probes can still deceive it, and no gate could tell. The mutant `bug-rewind-by-an-old-reading` puts the bug back.

## What is left

- Holds, budgets and changes of the limit did not outlast a jump. [That is mended](../bugs/0.2/spend-8.md).
- With two clocks wrong alike, `status` names the right one as the odd one out. Nothing inside the cluster can know better, so the warning says to check every site.
