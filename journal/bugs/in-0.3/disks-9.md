# disks-9: two contents under one ID are both kept after two reboots (open)

## How it showed
The documents gave it as a limit. A tester showed it (K22). A and B each log another content as the links fail. A and the third site, C, reboot. Both are then applied, and the ID is charged once.

## Cause
Only C can have voted for either, and a site that has restarted without a seal does not trust its disk. A may have counted C's vote and acknowledged its copy. Or C may have shown B's copy on its own vote.

## Why it is open
No rule of the view change can fix it. The model has two histories that leave the same promises, stamps and disks, and that have shown different contents. In both, C is back on an old disk that nothing marks as old, which the contract says must be survived.
So a fix must change what counts as committed. These were weighed by argument, and none was built:

| option | cost |
| --- | --- |
| Trust C's disk unless it is known to be old | With an old one, an edit that was shown or acknowledged vanishes. That is worse. |
| An author saves its count before it acts on it, and votes beside a rival are saved too | A second sync before every acknowledgement, and a new rule that all three builds must agree on. |
| Commit only the copy that comes first by its stamps | Whenever a site falls silent, the others acknowledge nothing until they have dropped it. |
| List the pair as a conflict | The merge would change, so mixed builds would differ. It needs a new format. A pair that touches the same words is already listed, by the usual rules. |
| Charge both | The contract says that the ID is charged once, at the larger cost. |

That is no proof that it cannot be fixed: the second option would, and is the next thing to try. The contract allows both contents if a site is lost in that very race. The checker therefore keeps its excuse.

## Tests
`TestBugTwoContentsUnderOneIDOutliveTwoReboots`, and in the model `TestNoRuleCanChooseOnceTwoSitesHaveRestarted`.
