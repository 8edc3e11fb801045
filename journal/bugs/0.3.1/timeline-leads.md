# Five leads about erasures, restores and old copies

Testers found these by reading, and none had been repeated. Each has a staged test. Only the last was shown on real processes.

| | how it could show | cause | fix | test |
| --- | --- | --- | --- | --- |
| 1 | A host starts on a disk from before a restore. Its neighbour's old copy, or a store that was set aside, loses a document whose erasure the restore had undone. | The host's erased names were believed, whatever its history. | They bind only once the host has been in a view, or if the copy is on its timeline and is no backup. | `TestAnOldCopyTakesNoErasuresFromAnotherHistory`, for old copies only |
| 2 | A replica erases a document on a donor's word, ahead of its logs. A restore undoes that. The disk returns, and brings its tombstone into the new timeline. | Only entries were held against the fork. The lead named the pending erasures that a snapshot keeps, but the tombstone on disk does the same. | The hard state notes such an erasure until the next install. That disk enters no timeline that began without it, and is set aside. | `TestADiskThatErasedOnHearsayEntersNoTimelineThatBeganWithoutIt` |
| 3 | History expires in a restored cluster before its later legal holds have been made again. | Closing the cluster kept out only clients. | No history or ledger expires until it is reopened. | `TestNothingExpiresWhileASecureClusterMayBeClosed` |
| 4 | A node takes a shard back on a copy that may be old, and crashes. The copy then passes for a good one. | The claim spread before the mark was on disk. | A learner first syncs the mark, and the claim waits for that. | `TestACopyThatMayBeOldIsMarkedBeforeItsShardIsClaimed` |
| 5 | A refilled site gives a history from another site, and then a text that lacks its last edit. | Nothing tied the site to that answer. | It answers once it shows that version itself, as for a revert. | `TestAReadIsNoOlderThanAHistoryThatAnotherSiteGave` |

## What is left
A disk that takes part in an override keeps an erasure that it has only heard of. That erasure had been committed.
Without security a cluster is never closed, so history goes on expiring there.

## Cost
Erased text stays in a store that was set aside while its site's replica has restarted without a seal and cannot rejoin. A history from another site takes a round trip more.
One field in the hard state and one in an answer, which an earlier build ignores.
