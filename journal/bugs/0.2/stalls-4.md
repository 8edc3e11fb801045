# stalls-4: after a long outage the wanted document came last

Found by an independent check of f9f5be0.

## How it showed
On a link of 25 MB/s, which carries the contract in 0.7 s, it was identical after 4.4 to 6.6 s. This may be the 18.6 s of [the long outage](../../measurements/long-outage.md) (known-20), which has not been run again.

## Cause
- Each shard made its busiest document urgent, and there was no order between shards, on the link or in the queue for cores.
- Each shard kept up to 1 MB of each log for the absent site. On its return it fetched 55 MB of those ahead of any text, some of it twice, since a fetch went to the other site after 0.7 s.

## Fix
- Only what a request waits for is urgent. The most edited large text of the whole node leads (`transfer.Window`), and until it is here the others have room for one request. Little is asked for while a snapshot is still awaited.
- Cores go in turn to the load of the most edited document, and to the oldest job.
- A node keeps 6 MB of logs in all for an absent site, beyond the 128 KB that each log always keeps. A fetch waits twice as long while large messages are arriving from its donor.

Traces on eight cores then showed four more causes. With all documents wanted, 20 to 46 MB of others were asked for ahead of the contract, or beside it.
- The leader's bytes were taken from the urgent count, though they had been asked for before it was urgent. That let 15 MB of others pass. A fetch now counts the two kinds apart.
- A request marked its text as wanted only once its replica served, half a second after the snapshot. One that is refused before then now does too.
- While snapshots were awaited, each busiest text so far had a window of its own, and small ones had no limit. Now all have 4 MB together, or 8 for the busiest if it is wanted.
- A snapshot stopped counting as awaited before its fetches could lead, and the other shards filled the window in between.

| seconds, on eight cores of a busy machine | only the contract is wanted | all 201 are |
| --- | --- | --- |
| before these four | 2.2, 3.0; wiped 2.8 | 3.5, 3.6, 3.9 |
| after, with a full window for the busiest | 2.0; wiped 2.2 | 2.6, 2.8, 2.4; wiped 2.2 |
| after, as it is now | | 2.0, 2.0, 2.0; wiped 2.0 |

Those are repeated returns from one outage of the reproduction. In the first row, a return may have found chunks still queued for the process before it.

**It is better, but still open.** The two tests, which time the first return, then ran once each. The one that wants only the contract passed. The one that wants all failed, and was not traced.
A first return also fetches the logs that were kept for it, and may have more edits to replay, which [can be slow](stalls-new-1.md).

[A late load and a long replay](late-load.md) have been fixed since. The two tests then passed in all of three runs. With all 201 wanted, eleven more returns took 1.9 to 2.5 s, but for one of 3.6 s on a crowded machine.
In that one the node's turns were slow, and 8 MB of other texts had been asked for just ahead of the contract's. So the tests keep their marks.

[With TLS and the real loads](../../measurements/timed-returns.md) it is missed more often, and over real TCP it was missed every time. The order of the texts is no longer the cause: the contract's own image is too large for the time.

[A last attempt](../../measurements/timed-returns.md#a-last-attempt) shortened the replay: while a site is away, a loaded text gets an image whenever it would at rest (`TestSteadyEditsGetImagesSoonerWhileASiteIsAway`).
On the lab's links 2 of 20 returns were then late, for 4 of 12. Over real TCP nearly all still are. Sending the newest text first was built as a prototype, and is not in the code.

    QUILLMESH_SHOW_BUGS=1 go test -tags long ./internal/check/conformance -run TestBugStallsContractComesLate

## Tests
`TestBugStallsContractComesLateAmongOtherDocuments` (the reproduction) and `TestBugStallsContractComesLateWhenAllDocumentsAreWanted` are for what is open (tag `long`). Either may pass.
`TestALeaderThatIsWantedOnlyLaterStillHoldsTheOthersBack`, `TestARequestThatComesBeforeTheReplicaServesHurriesItsText`, `TestWantedDocumentsDoNotFillTheLinkWhileASnapshotIsAwaited`, `TestASnapshotIsAwaitedUntilItsTextsCanLead`,
`TestADocumentThatNobodyWaitsForIsNotUrgent`, `TestTheMostEditedDocumentGetsMostOfTheLink`, `TestASmallWantedDocumentDoesNotOpenTheWindowToTheRest`, `TestLittleIsAskedForWhileAnotherShardAwaitsItsSnapshot`, `TestCoresGoInTurnByRankAndByAge`, `TestANodeKeepsOnlySoMuchLogForASiteThatIsAway` and `TestAFetchIsRepeatedOnANewLinkAndWaitsLongerOnAFullOne`.

## Cost
After a long absence more shards need a snapshot, so their quiet documents and ledgers are whole later. A wanted text that is less edited than a large one which is being copied gets 1 MB for each round trip meanwhile.
While any shard awaits a snapshot, a text gets at most 8 MB for each round trip, which slows a faster link.
For as long as a site is away, the other two write the contract's image of 20 MB about every 4 s at Peak, for every 12. In one second of each run they used 0.85 and 0.68 cores, for 0.37 and 0.66.

## Tried and failed
The order of the texts alone gave 4.5 s, and with the bound on the logs 3.2 s. Letting the other texts' window start small changed little, since each new leader had filled it before the contract's snapshot came.

## Independent check of the order of texts
The four quick tests of the latest change fail without it, and a reading found no way for a fetch to wait for ever. No times were measured.

## Since copies are paced
A returning site now passes its requests on, so at Peak it answered after 1.3 to 2.3 s. The two tests ask for its own copy.
With [paced copies](../../decisions/paced-copies.md) that took 2.2 to 3.05 s in five returns at Peak, on the lab's links with TLS. The test that wants all 201 documents failed in both of its runs, once at 3.0 s. So the marks stay.
The logs that a vote needs now go ahead of the contract, and a copy begins slowly. Either may have made this later; the test was not timed on the build before. Real TCP was not tried again.

Since [a busy receiver is no longer taken for a full line](../0.3/reset-return-1.md), eight repeated returns from one outage took 1.9 to 2.0 s, four of them with all documents wanted. But in one run of each test, the one that wants all was late again, and was not traced. So the marks stay.
