# copies-1 to copies-6: what a tester found in the fixes of groups-5, disks-1 and disks-10

Each was shown on real processes. All but 4 and 6 came with those fixes.

| | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 1 | Two sites that had once been started elsewhere waited for an override, also when they were back. | A move left a mark. | The hard state has the address at which it last installed a view, and each start compares. | `TestTwoSitesThatWereStartedElsewhereGoOnOnceTheyAreBack` |
| 2 | A site's good disk took its shard back from a stale copy, and was marked as old. | Only a blank stand-in counted as never having worked. | A host that has its own earlier copy has lost no disk either. | `TestAGoodDiskIsNotTakenForOldBesideAStaleCopy` |
| 3 | A node stayed fenced for good after its namesake had gone. | The node that had told it so had died. | That word lapses while both other sites answer. | `TestADeadNodeDoesNotKeepAProcessDisplaced` |
| 4 | Two clusters again: if the third site has a new address too, or if the copy is from before this release. | The first looks like a clone of the whole cluster. The second records no address. | See [disks-10](disks-10.md#the-second-fix-copies-4). | `TestTwoReplacedSitesWaitThoughTheThirdHasANewAddress` |
| 5 | A last disk that was put back counted as old in shards that had never worked on the other. | The seal kept one fact for the node. | It keeps one for each shard. | `TestADiskThatIsPutBackIsOldOnlyInTheShardsThatWorkedOnAnother` |
| 6 | Three old disks went on unasked if two had lost their seals. | The third seal knew what had been committed, and that was dropped. | It goes in the hard state (`Forgotten`). Three that have restarted wait unless one has it. | `TestThreeRestartedDisksWaitForWhatOneSealShowedToBeCommitted` |

The cost is two more fields in the hard state, which an earlier build drops.
