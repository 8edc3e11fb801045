# replication-4: an old disk and an empty one formed a view without the third site (also known-22)

Found by an independent check of f9f5be0.

## How it showed
One site started on a copy from a time when the third was retired, and another on an empty disk. They served without acknowledged edits, and the third, which had them, exited and advised an empty disk.
Two old disks did the same. Beside a running third site they also dropped edits that it knew of, and the scenario `two-old-disks-lost-cause` excused that.

## Cause
Two sites that were the voters were a quorum on the word of their disks alone. And nothing compared a view's start with what a running site knew to be committed.

## Fix
Rule 5: the voters are a quorum only if one of them has kept running. Rule 10: a view whose start lacks an entry that a running participant knows to be committed is not installed, and all wait for a good disk or an override.
A node that stops on a disk which was given up says that it may be the only copy.

## Tests
`TestAnOldDiskBesideAnEmptyOneWaitsForTheThirdSite` (the reproduction); the scenarios `two-restarted-voters`, `two-old-disks-lost-edit` and `two-old-disks-lost-cause`, which now excuses nothing; `TestOldDisksUnderFaults`.
The model has a mode with two bad disks beside a good one, and the weakening `RestartedVotersPair`. It also has what a running site has heard to be committed, and the weakening `IgnoreKnownCommits`. It has no causes, so that part of rule 10 is checked only by the scenarios and their mutants.

## Cost
If one site is retired and both others restart together, writes wait for any node at the third site, or for an override, which loses nothing if the two disks are good. Before, they went on.
The scenarios `timeline-missed` and `history-from-a-new-timeline` began a timeline that way, and now give an override.

In groups, a shard may fail over to a blank replica on the word of the one other voter. If that voter then restarts before their first view, the two now wait for the retired site; and if its disk is empty too, for the displaced node.

## Found by an independent check
That last wait ended only with an override, though two sites had the data (seed 7000140 of `TestNodeGroupsUnderFaults`). The displaced node now takes such a shard back, with its own copy.
It does so only beside a restarted partner that had retired the third site, and has formed no view with the blank replica. So two lost disks beside a retired one still wait for an operator.
`TestAFailoverBesideARetiredSiteOutlastsThePartnersRestart` was run at 17 moments of the failover: 12 failed without the change, and none with it.

## What was run
On the way to the last commit: `make model`'s exhaustive searches, 2,000,000 walks and 500,000 beside one good disk; 17 mutants of these rules, all killed; 4,000 new seeds of `TestSeeds`, and 3,000 of `TestOldDisksUnderFaults`.
One of those failed, because the site with the good disk did not say why it waited. That is fixed.

## Tried and failed
Two bad disks still lose, with no override, an edit that the third site never heard of. If it has restarted too, that is just what a restore looks like.
If it was only cut off, it could often tell that both disks had gone back. But it cannot tell whether they took an edit meanwhile, and the reproduction, in which they did not, requires the three to carry on by themselves.
Its node now logs a warning. `TestBugTwoOldDisksLoseAnEditThatTheThirdSiteNeverHeardOf` shows the loss, and is expected to fail.

## Independent check
The new wait is one that promise 6 allows: a node that starts may wait for a site that it cannot reach. `TestARetiredSiteEndsTheWaitOfTwoThatRestartedOnAnyDisk` shows that an empty or an old disk there ends it.
The changed scenarios and mutants are as strict: `timeline-restored-disks` still begins a timeline by a restart, and kills that mutant.
What is left of known-22 cannot be fixed in general. If the two copies date from the moment at which the third site was cut off, all three disks are just as after a plain restart of two sites, from which they must go on unaided.
