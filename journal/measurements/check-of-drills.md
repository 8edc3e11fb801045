# A check of restores, drills, retries and status

Status: a record of one build.

An independent check tried the fixes of [halves-2](../bugs/0.4/halves-2.md), [renamed-1](../bugs/0.4/renamed-1.md), [known-40](../bugs/0.4/known-40.md) and [the status](../bugs/0.4/untrue-status.md).

## What broke
| | | |
| --- | --- | --- |
| Two sites on disks from before a restore | The third served the cluster's text to someone behind a wall, and refused the cluster's own guest. 0.3.1 was right. | fixed |
| Three histories on six nodes | 6 of 3,396 starts had not settled after 60 s. | fixed |
| Two copies from before an earlier restore, and one from after | The text was the newest copy's, and its share and lift were dropped. The cluster was closed. | open: mixed-backups |
| All three crash, and one starts on a disk from before a restore | A shard waited: 6 of 8 runs, and 4 of 6 with 0.3.1. An empty disk ended it. | open: old-disk-waits |

Mixed backups stay as they are, since the lists cannot tell which copy the shards will take. To prefer the later restore would let in a drill's guests, and to keep only what all had would lose shares where two copies are right.

## The search
It runs the real lists, on virtual time. A cluster leaves eight kinds of disk and backup behind, or nine if it was once restored: its own, a stale one, one from before the restore, two drills, three backups and a blank.
Every mix of three is started in 6 orders, with the last site late or not, on three nodes and on six: 6,792 starts.
In every one, no wall that a disk has is down, no two histories' guests get in together, two sites of the cluster's own history keep its share and lift, and the lists end equal, also after `reopen`.

It does not run the shards. A node's replicas count as serving once its list is complete, unless the test holds them back. It cuts no link after the start, and has no node of 0.3.

## Real processes, with security on
These held, on three nodes and on six: a restore and `reopen`; a site wiped while closed, and while open; one site from an earlier backup; a blank node; a crash of all; two later backups with an earlier one.
So did a rolling upgrade from 0.3.1 of a cluster that had been restored, with one node wiped on the way, and a restore of its backup.

## Retries
Twelve kinds of write were retried at three sites, by a person under two real names and under none, and by an agent: at once, after they had left the history, and after an erasure.
No true retry was told to use a new ID, and no retry changed the text or the pool. Other content got 409, with two exceptions that 0.3.1 has too, both in an erased document: a `replace` gets `duplicate`, and a reply 404.
No store of 0.1 was tried.

## Status, and the changed tests
Both scripts of the status passed, and so did four variations: a kill, a cut, a wipe and a restart in the place of a pause.

The old test of known-40 demanded the deletion of what may be the last copy of an edit. The new one checks the status, the log, the metric, that a recent folder is not named, and that the folder goes once the others return. It does not let five minutes pass in a running node.
The wait that was added to the test of a full copy only sets up its case: without views of three, the pause would be a second fault. Its assertion is unchanged.

The [starved upgrades](../bugs/0.4/six-node-upgrade.md) have their own entry.
