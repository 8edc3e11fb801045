# What comes back from the disk pushes no text out

Status: stands. It extends [shelved versions](shelved-versions.md).

**Problem.** With memory nearly full, one edit on an old base in each of 150 documents [stopped a node for good](../measurements/check-of-shelved-versions.md). The texts stayed heavy, and nobody knew why.

## Three causes

| cause | what we did |
| --- | --- |
| **A text that had decoded its old versions never got its weight back.** Its table of names was as long as it had ever been, and a decoding brings back everybody who wrote in the window. Images kept the gaps, so a restart did not help. | A sweep closes the gaps when they are a third of the table (`text/author_numbers.go`). |
| The versions between the old base and now counted with the texts, and pushed others out. Those came back heavier than they had left, from older images. | They count in a share of their own, and a load lets go what the text had let go (`document/old_bases.go`). |
| Late answers made conflicts, whose details stayed in memory. | [They go to the disk too](details-on-disk.md). |

We found the first only because a test of the second failed. One text of 10 KB, after 4,000 edits by 2,000 writers:

| | KB | places in the table of names |
| --- | --- | --- |
| before an edit on an old base | 201 | 775 |
| after it, with the old versions gone again | 272 | 2,002 |
| the same, with the gaps closed | 201 | 621 |

So a crowd made every text a third heavier, and more the longer its window. [The earlier mend](../measurements/check-of-shelved-versions.patch) dropped the versions and left the table, which would explain why it revived nothing.

## Stopovers

The law is that what comes back from the disk pushes no text out. If the texts would be over seven eighths of their share with it, it is a **stopover**.

- Stopovers have a further eighth of the share between them. A decoding waits until its part of that is free, and the document's other edits are merged meanwhile.
- One stays for as long as a version would, or for half a second if another waits. That is time enough to admit an edit, commit it and merge it.
- Then a job sends it back, and the text gets an image, so that no later load replays that edit.

| option | why not |
| --- | --- |
| Send it back as soon as its edit is merged | A client that returns has several edits, and each would pay a decoding. |
| Count it in the jobs' share | A large paste on an old base needs three quarters of that for each, so it would never be merged. |
| Shorten the window | It breaks a promise. |

**What it does not cure.** Each decoding still replays the document's log, at each site. A crowd therefore takes CPU in proportion to the edits since all those snapshots, and batches that name a waiting document wait with it.

## The history's index

On twelve machines the index spent 15 of its 31 CPU-seconds in decoding old versions. A busy node put indexing off until 65,536 edits were waiting, and a short text keeps only the last 2,048 to 31,000 in memory. So every job began with a decoding.

A text that shelves is now indexed each 1,024 edits, however busy the node, and from before its first versions go. An index that falls behind all the same waits for a whole job's worth, and decodes once.
We first meant only the second rule. It would have changed nothing, since a busy node already followed it. The gain was not timed on those machines.
