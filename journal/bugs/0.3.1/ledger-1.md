# ledger-1 and lines-1: pastes jam a line of 1 Mbit/s

A tester found that [record-3](record-3.md) still showed on half the width. The tester of this fix found lines-1, which is **open**.

## Cause
The few chunks that a ceiling allows overflowed the line's queue. Each loss then brought more traffic.

| | now |
| --- | --- |
| Too few connections were late at once for the link to find its jam. | A link also paces everything while its chunks arrive further apart than one for each connection in a second. |
| Each new control connection dialled 32 bulk ones. | Such a link keeps four. |
| After 3 s the receiver asked the third site for the paste. | Not while a message of that size is arriving. |
| A connection that was opened behind the queue took its losses for a lossy link's. | The link remembers its quickest round trip for five minutes. |

The last three gave 40 s, and all four 21, 31 and 28 s, with queues of 50, 200 and 1,000 ms. The message needs 16 s of the line. Each is one run, on real TCP.

## Cost
A donor that stops in the middle of a paste is given up a little later. A route that grows 40 ms longer repeats no lost packets for five minutes.

## What is left
Entries of under 256 KB take the control connection, which nothing paces. Ten of them put 2 MB ahead of the probes, and the third site is then asked for them too. That took 31 s in our run, and over 80 s in the tester's.
The tester also saw a cut of 3 s pass for a lossy link. At 0.5 Mbit/s, the statuses of 64 shards can fill the line by themselves. No fix of these was tried.

## Tests
`TestAPasteIsPacedOnlyWhileItsLineTrickles`, `TestOnlyAPayloadThatIsNotArrivingIsAskedOfTheThirdSite` and `TestAConnectionThatIsOpenedBehindAQueueKnowsOfIt`.
`TestBugPastesOfMiddleSizeHoldUpAllElseOnANarrowLine` is marked as expected to fail.
