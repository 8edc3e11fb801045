# A healed site that is cut off again: three faults that one test found

Fixed. `TestAHealedSiteHasTheTextBeforeItsCopyAndKeepsItIfItIsCutOffAgain` failed in three ways on crowded cores.

## 503 for searches, lists and watches
The indexer of words follows the changes and glances at each text. Both noted the applied version as shown to a client, so the text from before the snapshot became a step back. Whether it happened depended on the indexer's turn.
Its pages are now `Unshown`, and a glance names the version that its own read must have. `TestAStoredTextIsStillGivenAfterTheIndexerHasHeardOfALaterVersion`.

## The loan came too late
The nearest site had no reader of the text, and took 1.2 s to load it, or over 3 on starved cores. The other had it in memory. A read waits 1.5 s for a loan.
A lender that has not answered a read of no words in 300 ms is now left, if the next answers one first. The usual loan costs one small request more, and no round trip.
Beside a full load on five shared cores, 1 run of 7 passed before, and 6 of 8 after. One of those two was the next fault. The other was still late, as were 2 of 14 later runs.
None of those was traced, but in one the snapshot came as the second link was coming up, and the lenders were listed only once. The second is now looked for when it is needed.
Then 30 runs of 30 passed, six at a time on five cores. Ten such runs had passed without that, so the cause is likely and not shown.

## A plain read went backwards
Once, the site gave the newest text, was cut off, and then gave the text from before its outage. That run was not traced. Reading found one way, which a test then reproduced:
reads are passed on, as for a slow disk; the snapshot is installed; the site is cut off. Its barrier then asks only that as much be applied as the other site had. That held, but the barrier bound no read to it, and the earlier text was served.
It now counts the applied version as borrowed, so such a read gets 503. `TestACutOffSiteGivesNoEarlierTextThanAnotherHasInItsPlace`.
