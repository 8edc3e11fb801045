# Tests that were eased or changed in 0.3, and tests that could skip

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

An independent check, which wrote none of these changes, read each against the test before it. Where the old test could still be run, it was.

## Eased or changed

| | the change | verdict |
| --- | --- | --- |
| W1 | `TestAnEditIsShownAfterOneTripOnAnyLinks` got 3 ms more (83f11988). | Eased, and needlessly. **Put back**, also for the test that shares its margin. It passes 200 seeds. |
| W2 | `TestAWipedSiteOnAVeryNarrowLineIsSentOneCopy` has data that compress better (cc088729). | As strict. It allows 15.6 MB for 12 MB written, where it allowed 23.4. The old test passed in one run, with 13.4 and 14.1 MB. |
| W3 | `TestIfUnchangedWaitsForAnAcknowledgedChangeThatItOvertakes` gave way to a simulated test (43e71859). | The new one needs the wait, and the old did not. But only the old ran on real nodes, so it is **put back** beside it. |
| W4 | crash-loop-1's seed gave way to a staged case (aabfd744). | It has the same 4 s, for eleven timings. The seed also checked a restart and the return, so it is **put back**, with no mark. |
| W5 | Eleven scenarios lose every notice of marks (768fd7ee). | As strict, by reading. Without marks they demand their old answers, and with marks the oracle judges them too. |
| W6 | `verify` narrows a quotation that would match twice (a683c126). | As strict. Refusing such a one was right, and any 422 is still wrong. |
| | The black-box check reads the firm's copy (1a05fd5c). | Right for comments, but nothing read the default export. That read is **put back** beside it. |
| | The simulation of expiry also reuses old IDs (2a7b801a). | As strict. It only adds requests, though that changes each seed's later draws. |
| W8 | The tests of known-5 and known-15 accept the bounds (5cf93bd6). | Weaker. Both bugs have marked tests again, in `core/text/open_bugs_test.go`. |
| W10 | Two old disks must wait; `PowerOff` for `Kill`. | [Already read](changed-fault-tests.md#changed-since-68e4f4c5), and not again. The waits are in the limits. |
| W11 | Seven marks became `known.Limit` (b4c90560 and others). | Sound only for known-22 and known-38. The other five are **put back** as bugs. |
| W12 | `TestAResetDuringAReturnCostsLittle` was marked, and then unmarked. | As strict. The file after 480f27e7 is the one before b166fa25. |
| W13 | Long tests run after the short ones, and those of lost snapshots have eight cores (68e4f4c5). | No limit or load changed, but **no test judges a return on crowded cores** any more. Not put back, since such a test fails by chance. K31 and reset-return-1 have marked tests instead. |
| W15 | The mutant `bug-write-after-install` survived. | No longer. We applied it, and `TestASnapshotWaitsForAWriteThatWasPutOff` failed. The simulator's pinned seed does not notice it. |
| | Two limits of memory were loosened, and quick jobs take no time in scenarios. | **Still weaker**, and not put back. |

W7's old case is back as `TestBugAnAttemptThatArrivesWithoutItsHangUpUndoesALaterChange`. W9, the tests of sheets, was not part of this check. W14 is in a patch that is not applied.

## Marks that passed either way, and skips

The runner now lists every skip with its reason.

| test | before | now |
| --- | --- | --- |
| those of `given_up_ids_test.go` | They raced a refill. They skipped if the site had too little, and passed without their case if it had too much. | A planted build withholds the IDs, and for some the history. Each fails unless the site lacks just that. So override-new-1's mark is certain. |
| known-40's | It passed if the node had cleaned its disk before the kill. | The store that is set aside is given a table with the erased text. |
| stalls-4's two | Any lateness passed, even beside a wrong text. | A wrong text fails, and so do ten seconds. They still pass whether or not a return takes 3 s, so the bug has [a certain test](../bugs/0.3.1/stalls-4.md) beside them. |
| a backup beside a busy document | It skipped on a machine too slow to make a shard move. | A planted build moves shards at a twentieth of the load. |
| a loop that hangs on its disk | It skipped if every record was in the cache. | The planted build has no cache. |
| a read that outlives a kill in the audit log | It skipped if the read took 500 ms. | It reads again under a new name, up to eight times, and then fails. |
| a backup of a damaged file; a corrected cross-reference | They skipped if a file was missing. | They fail. |

Some tests still skip for what the machine lacks: the right to mount a small disk, a build of an earlier commit, or the editing traces.
