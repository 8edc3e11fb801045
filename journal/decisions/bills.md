# A bill is a sum of rows, and a row keeps its rates

Status: stands.

**The problem.** The ledger had each call's counts, and no money.

**The decision.** Prices are settings in the policy list. The op that holds a call's tokens takes the four rates that stand at its own time, in its details: about 20 bytes, on model calls only. A row's cost is worked out from its own counts and rates whenever it is read. The sums keep the cost and the priced tokens, so each charge is rounded once.

| option | why not |
| --- | --- |
| Price rows when a bill is read, from the list's history | A price with an earlier `from` would change a bill that has been sent. |
| The gateway works out the cost, and reports it with the usage | An overrun takes tokens off a row after that, and the cost would no longer follow from the row's counts. The gateway's node may also have an older list than the shard's. |
| Refuse a price that leaves out the rates for the cache | Most models have no rate for writing it. They default to the input's, so nothing becomes free by a slip. |

**A month** is the pool days that lie in it. Only those with charges are read, since a test's month can have a million days. At first a day went whole to the month in which it began. With a weekly pool that billed up to six days to the month before, and with a longer one the present month's bill was empty. Now a day that crosses a month's edge is read row by row, and split by the rows' times. Such a month is `final` only once that day is over.

**`final`** needs no closing entry. It is true once, in every shard at this site: the month has been over for 3 s, no debt of it is open, no charge of it awaits its commit, every member of the view is heard, and the replica is sure to be up to date. That is found out before the rows are read. It rests on the clocks: two that are set back into the month open its days again.

`TestAMonthsBillEqualsTheProvidersOwn` holds the bill to the stand-in's, to the millionth, at each site, through two changes of price, a refiling and the month's end.

**Not done.** A bill by matter reads the sums by document, for each day, in one request of at most 4 s. 300,000 of them took 0.62 to 0.77 s on crowded cores, so that ends near 1.5 million a month at one node (`bills-1`). A third level of sums, by matter, is the way past. A zip backup carries neither caps nor prices.
