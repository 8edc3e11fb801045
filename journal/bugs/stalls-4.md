# stalls-4: after a long outage the wanted document came last

## How it showed
On a link of 25 MB/s, which carries the contract in 0.7 s, it was identical after 4.4 to 6.6 s. This may be the 18.6 s of [the long outage](../long-outage.md) (known-20), which has not been run again.

## Cause
- Each shard made its busiest document urgent, and there was no order between shards, on the link or in the queue for cores.
- Each shard kept up to 1 MB of each log for the absent site. On its return it fetched 55 MB of those ahead of any text, some of it twice, since a fetch went to the other site after 0.7 s.

## Fix
- Only what a request waits for is urgent. The most edited large text of the whole node leads (`transfer.Window`), and until it is here the others have room for one request. Little is asked for while a snapshot is still awaited.
- Cores go in turn to the load of the most edited document, and to the oldest job.
- A node keeps 6 MB of logs in all for an absent site, beyond the 128 KB that each log always keeps. A fetch waits twice as long while large messages are arriving from its donor.

**It is better, but still open.** The reproduction passed once on eight cores. After the last change it failed, at 3.4 s, on a machine so busy that its edits took over twice as long.
When clients ask for all 201 documents at once, the contract took 2.9 to 6.3 s, on a busy machine. The last change to the order was measured only on three crowded cores, where the contract's chunks were here after 2.4 to 2.6 s, and its load took seconds more.
With only the contract wanted, six returns on eight cores took 2.3 to 3.7 s before that change, so the margin is thin there too.

## Tests
`TestBugStallsContractComesLateAmongOtherDocuments` (the reproduction) and `TestBugStallsContractComesLateWhenAllDocumentsAreWanted` are for what is open (tag `long`). Either may pass.
`TestADocumentThatNobodyWaitsForIsNotUrgent`, `TestTheMostEditedDocumentGetsMostOfTheLink`, `TestASmallWantedDocumentDoesNotOpenTheWindowToTheRest`, `TestLittleIsAskedForWhileAnotherShardAwaitsItsSnapshot`, `TestCoresGoInTurnByRankAndByAge`, `TestANodeKeepsOnlySoMuchLogForASiteThatIsAway` and `TestAFetchIsRepeatedOnANewLinkAndWaitsLongerOnAFullOne`.

## Cost
After a long absence more shards need a snapshot, so their quiet documents and ledgers are whole later. A wanted text that is less edited than a large one which is being copied gets 1 MB for each round trip meanwhile.

## Tried and failed
The order of the texts alone gave 4.5 s, and with the bound on the logs 3.2 s. Letting the other texts' window start small changed little, since each new leader had filled it before the contract's snapshot came.
