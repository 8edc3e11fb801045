# A check of the copies that starved clusters set aside

Status: a record of one build.

[Starved clusters](../bugs/0.4/six-node-upgrade.md) set copies aside as given up, with no override. An independent check looked for an acknowledged edit that was lost then, and found none.

## Every acknowledged edit and charge
Six clusters of six nodes were restarted one node at a time, under load. Three shared each core, with 12 busy loops, on a crowded machine.
They then got three cores between them, which was too few: only one had settled after 80 s. So all were killed, and started again on copies of their disks.
At each of the six nodes, each acknowledged ID had to be once in a fresh read of its text, and once in the ledger.

| restart | acknowledged edits | times that copies were set aside | settled | missing or twice |
| --- | --- | --- | --- | --- |
| 0.3.1 to 0.4 | 8,247 | 6 | after an override | 0 |
| 0.3.1 to 0.4 | 7,482 | 10 | by itself | 0 |
| 0.4 to itself | 5,272 | 12 | after an override | 0 |
| 0.4 to itself | 4,364 | 1 | by itself | 0 |
| 0.3.1 to itself | 4,063 | 13 | by itself | 0 |
| 0.3.1 to itself | 2,156 | 12 | after an override | 0 |

Before the override, the three stuck clusters gave no ledger, and one could not read two of its twelve documents. Each had had at least 25 s since the new start. See [one-wipe-waits](../../docs/known-issues/one-wipe-waits.md).
In the second row, 93 more edits went through after the record was taken. The texts and the ledgers agreed on that count.

## The copies against the survivors
A program read each copy's logs, and compared them with the survivors', by the forks that the views record and entry by entry.

| disks | copies of shards | entries that match | already in a survivor's checkpoint | that differ |
| --- | --- | --- | --- | --- |
| two stuck clusters, kept earlier | 60 | 14,393 | 0 | 0 |
| the six above | 230 | 32,596 | 2,419 | 2 |

By the forks, 288 copies held nothing that the survivors lack. The other two held five entries beyond them, none committed on that disk: three that begin a view, and the two edits that differ.
The entries in checkpoints were judged only by the forks, and by the audit above.

We first guessed that replicas had stopped as abandoned, over an uncommitted tail. No log says that of any. The copies come from the reconciler's `discard`.

## Mixed backups
`status` and `reopen` now say how many shares and lifts [mixed backups](../../docs/known-issues/mixed-backups.md) gave up. A list counts them when it adopts or merges another, saves the count, and sends it in its answers to comparisons.

Two simpler counts were wrong. One counted a merge's void records afterwards, and missed those that the other side's confirmed restore also voids.
The other counted what was in force before an adoption, and got 0: news of the new restore comes first, and voids them.

The count is the largest of any node's, so with three histories it may be too low. It includes a share that was later ended. A node learns it at its next comparison, about half a second later.
