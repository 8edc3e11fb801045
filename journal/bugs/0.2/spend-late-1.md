# spend-late-1: spend took 6 to 7 s while the link between two nodes of a site was cut

Found by a tester of the core, in a run with random faults.

## How it showed
With that link relayed by other sites, and four requests a second, 90 of 94 requests for a week's spend took over 5 s, and most then got 503. The ledger had four rows.

## Cause
The check of staleness, the pool, each day's wait for its turn and each question to a neighbour all had their own time, and those added up.

## First fix
All share the request's 4 s. A CSV file sends its first page within that time, and then what it has every 2 s.
In the tester's two runs, none of 184 requests for JSON took over 4.1 s.

A request that would have been answered late gets 503. Under that load, 91 of 92 did while the link was cut, since each got its turn too late to finish.

A day of over 10,000 rows was still read to its end, however late, and ten million [took 6.1 s](spend-new-3.md).

## Sums

| option | |
| --- | --- |
| A table in the replicated state | Every checkpoint and snapshot would carry it, each refund of a racing copy must undo it, and old stores have none. |
| Each block's own sums, in the index by day | It still grows with the charges, and under Firm a block has almost as many spenders as rows. |
| Rewrite a spender's row with every block | Under Firm, a read and a write for almost every edit. |
| **Add up the archive, 16,384 records at a time** | Chosen. Its records are final, so there is nothing to undo. A refilled or older store is only one whose sums are behind. |

A reader takes the sums, the blocks beyond them and the records in memory. So it goes through at most about 16,384 records of each site's log in each shard, besides those in memory. The options were weighed by argument.
Decoding each record anew for its sum cost three replicas 11 more allocations an edit, of 423, so the blocks are read in place. That leaves one more, which is 0.5%.

## One round trip

Rows used to travel to the asking node, 4,096 for each round trip, after another to open each day's ledger, and all while the caller held the node's one turn.
Now each node makes the whole page for its own shards, and the asking node merges them up to where the first one ends. No turn is held across a link.
With the link cut and 36,000 charges, two fresh pages of a week took 1.15 s together, and 20 readers at once were all answered. A day of millions of charges was not timed.

## Tests
`TestTheSumsAreThoseOfTheRowsAndDoNotGrowWithThem`, `TestSpendIsExactThroughRacingCopiesACutLinkAndARefill` and `TestSpendIsAnsweredInTimeHoweverSlowTheNeighbours`. The simulator holds the sums against the rows at the end of every run.
The two tests that made a fake ledger take 6 s for a day are gone with the code that read it: such a day now gets 503 after 4 s.
