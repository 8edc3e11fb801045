# What a narrow line was sent again

A tester saw 347 MB sent for a copy of 48, at 5 MB/s. We did not see so much, but logging each large message showed one cause, and a new test's set-up met another.

## Chunks, around an install
In three of five returns at Peak, the contract's first 15 to 17 MB were sent twice, and its own copy took 10 to 12 s for 6.

The third site's word that it had the snapshot's entries was a moment late, so the replica began to copy the texts first, as it must without that site. The word then came, and the install cancelled the fetch.
Its replies were thrown away as they arrived, and the refill asked for the same chunks behind them.

Now a request outlives its fetch: its reply is written, and a new fetch takes it over. And a third site that is heard and keeps up gets 0.7 s to give its word, which is also what that can cost.
`TestNoChunkIsAskedForTwiceHoweverItsFetchesAreReplaced` holds the first rule. The wait has no test of its own.

## Entries, for ever
With one site away and 2 MB/s between the others, batches of 1 MB left those two acknowledging nothing for 13 minutes, until we ended them. Every 165 ms another copy of one megabyte was queued or dropped.

A replica that keeps up repeats a fetch after each round trip. Its donor ignored that only for committed entries, and without the third site none is committed before it has arrived. Answers under 256 KB had no guard at all.

Now each answer, and each large push, names where its entries begin, and the links drop it while another such is on its way. It costs nothing that we know of.
`TestRepeatedFetchesOfUncommittedEntriesHaveOneSubject` is certain. `TestEntriesThatAreOnANarrowLineAreNotSentForEachFetch`, on real processes, failed in 9 of 16 runs without the fix, and in none of 20 with it. With only the answers named, one run of 11 still sent over three times the bytes.
