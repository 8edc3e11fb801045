# An independent check of details, stopovers and closed days on the disk

It tried [conflicts' details](../decisions/details-on-disk.md), [stopovers](../decisions/stopovers.md) and [closed days](../decisions/closed-days-on-disk.md) on four crowded cores, so its times are rough. It found no wrong answer.

## Found

- **The rows for caps have no bound.** A shard tells 4,096 spenders apart for budgets, but every agent for caps. 720,000 writers in one account took 53 MB, where budgets alone took 0.5, and each checkpoint wrote 14.5 MB.
  A cap counts the day's earlier charges, so further agents cannot simply be counted as one. It is open: [`many-agents`](../../docs/known-issues/many-agents.md).
- **The open day's draws took 40 MB,** and not 32: each of the two books has its own leaves, about two thirds full. At the least memory that is what keeps steady work from being flat, as the second table shows.
- **Two rules had no test:** that a settlement from another site is decoded by a job, and that only a reader of conflicts brings their details back. Now they have.
  Of nine rules that we took out, one still passes: `Apply` asks for the details before a settlement. A decoding merges that settlement again with them, so it may be needless.

## Found sound

A build that shelves every version, detail and closed day at once, and makes each return a stopover, ran these. Counts are of all its nodes.

| run | faults | details let go; decodings | days let go; read again | result |
| --- | --- | --- | --- | --- |
| `verify reviews`, three seeds of 90 s, one with only one such site | 65 | 562; 1,002 | | 226 settlements, nothing wrong |
| `verify`, two nodes a site, days of 5 s, with wrong clocks, drains, and old and empty disks | 8 | 528; 578 | 743; 8 | nothing wrong; **72 reads stale by 1 to 2 s** |
| `verify calls`, days of 3 s, held against the provider's bill | 16 | 398; 450 | 425; 32 | nothing wrong |

The six nodes of the second run had the lowest priority on cores that another cluster was filling. That would explain its late reads, and it was not run again. Neither run sets a cap: a day that is read again for caps has only its unit test.

One cluster then had two such sites, and a third that kept everything. Six writers made conflicts in four documents, settled 216, and sent old bases. After each step below, every node gave the same text, conflicts and passages as the third site had, now and at an earlier version.

1. Founded on 624dc21e, with two sites upgraded. No details went, and the old node was wiped and refilled from their images.
2. `finish-upgrade`; a kill under load; a wipe under load; a second node; a drain.
3. The third site wiped, and refilled from images without details.
4. Every disk deleted, and restored from the shipped backup. One document taken out of it had the same text. The list's counts of conflicts were right before and after.
5. A document erased. Within seconds no table, live or dead, had a key of it but its tombstone and its edits' IDs, and a deleted rival's word was in no file.
   `check/residue` did not find that word in the shelved image beforehand, only in the history, so it is the keys that show the image gone.

## Steady work

Three nodes and the load shared the four cores: 1,500 edits/s in batches of 20, in documents of 10 KB, with 30 new writers every 15 s. That is an eighth of the rate of [the first such runs](../decisions/shelved-versions.md), so the memory and the documents are fewer too. Figures are of one node.

**At 512 MiB and 400 documents, for 29 minutes,** the rate held. The texts' share is 130 MB. Tests of this change ran at a low priority in minutes 17 to 20.

| minute | edits/s | worst p99 of 15 s, ms | texts, MB | live heap, MB | CPU an edit, µs | resident, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,536 | 57 | 25 | 72 | 418 | 238 |
| 2 | 1,522 | 99 | 42 | 120 | 460 | 300 |
| 3 | 1,511 | 103 | 60 | 144 | 507 | 326 |
| 4 | 1,495 | 119 | 68 | 170 | 537 | 365 |
| 5 | 1,496 | 150 | 68 | 177 | 599 | 368 |
| 6 | 1,518 | 171 | 71 | 184 | 571 | 364 |
| 7 | 1,486 | 222 | 71 | 188 | 626 | 371 |
| 8 | 1,521 | 230 | 68 | 192 | 585 | 391 |
| 9 | 1,504 | 184 | 70 | 200 | 619 | 425 |
| 10 | 1,490 | 277 | 70 | 199 | 671 | 398 |
| 11 | 1,492 | 278 | 69 | 199 | 663 | 407 |
| 12 | 1,490 | 199 | 70 | 200 | 660 | 406 |
| 13 | 1,501 | 231 | 70 | 202 | 669 | 417 |
| 14 | 1,469 | 192 | 69 | 211 | 646 | 423 |
| 15 | 1,500 | 186 | 71 | 204 | 640 | 414 |
| 16 | 1,488 | 234 | 70 | 209 | 632 | 427 |
| 17 | 1,478 | 384 | 70 | 208 | 583 | 435 |
| 18 | 1,496 | 356 | 72 | 212 | 528 | 441 |
| 19 | 1,486 | 359 | 70 | 218 | 602 | 475 |
| 20 | 1,509 | 142 | 70 | 208 | 617 | 431 |
| 21 | 1,513 | 439 | 72 | 214 | 581 | 448 |
| 22 | 1,471 | 225 | 72 | 212 | 676 | 465 |
| 23 | 1,499 | 222 | 71 | 214 | 628 | 432 |
| 24 | 1,554 | 232 | 72 | 216 | 599 | 441 |
| 25 | 1,492 | 395 | 72 | 216 | 656 | 442 |
| 26 | 1,466 | 244 | 72 | 218 | 672 | 454 |
| 27 | 1,501 | 229 | 72 | 216 | 615 | 442 |
| 28 | 1,496 | 303 | 71 | 216 | 702 | 462 |
| 29 | 1,471 | 147 | 72 | 219 | 654 | 456 |

From the tenth minute the texts had 69 to 72 MB, the live heap 199 to 219, and an edit took 528 to 702 µs, against 418 in the first minute. The heap still gains about 1 MB a minute, which was not traced. The draws had 43 MB of it. The highest resident memory was 510 MiB, and no round had a retry.
The whole rate of 12,500 edits/s has still not been run for 30 minutes.

**At 256 MiB and 200 documents it is not flat.** The texts' share is 55 MB. Other tests took some of the cores in minutes 3 to 16, and most in the last three of those.

| minute | 1 | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 17 | 18 | 19 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| edits/s | 1,475 | 1,476 | 1,463 | 1,505 | 1,387 | 1,482 | 1,397 | 894 | 883 | 1,402 | 1,227 | 638 | 1,395 |
| texts, MB | 19 | 35 | 36 | 36 | 36 | 36 | 35 | 34 | 32 | 35 | 34 | 48 | 40 |
| live heap, MB | 57 | 87 | 105 | 114 | 123 | 125 | 127 | 130 | 130 | 137 | 133 | 161 | 142 |
| CPU an edit, µs | 476 | 533 | 500 | 539 | 530 | 650 | 610 | 755 | 962 | 937 | 1,151 | 2,472 | 956 |
| resident, MiB | 183 | 223 | 242 | 247 | 250 | 251 | 253 | 257 | 262 | 266 | 264 | 313 | 292 |

The texts are level from the second minute, where they used to gain 1 MB a minute. The draws are what grew. The collector's limit is 185 MB, and by minute 17 it took 54% of the node's CPU. Of the resident memory, 51 MiB are the program's own pages.

**In minute 19 each of the 200 documents got an edit on a base seven minutes old,** with the cores already full. Such a crowd once stopped a node for good. Half were merged within 38 s, and all within 69. No text left memory, and the rate was back in the next round.
Meanwhile other edits got 503s, and the node was a quarter over its memory budget.

## One large document

**Its live heap after 3.6 million edits, and a returning site's time to its own copy, were not measured again.** Two runs on a quiet machine were stopped by our own limit of 330 s, while they were checking and before they had printed anything. Allow eight minutes:

    quillmesh-lab bench catch-up --behind 3600000 --bandwidth 5000000

Both aims are taken as missed. The last figures are 157 to 171 MB against 80, and 8.9 to 9.7 s against 3. The text is a seventh lighter since, but nothing above applies to it: [its details and versions stay in memory and in its image](../decisions/details-on-disk.md#one-large-document), whose 29 MB alone take 5.8 s on that line.

## The changed tests

`TestACheckpointWritesOnlyTheDayThatHasJustClosed` now commits each batch before the next checkpoint, as a replica does. The model's check of a text at rest first brings the details back, but only in the new test that lets them go. Both are as strict.
