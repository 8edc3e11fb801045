# Containment

Status: stands.

Promise 11: whatever one client sends, a node stays within its memory, other documents keep acknowledging, and the client can be revoked.

## The problem

[Applying documents apart](documents-apart.md) ended the stalls of a whole shard, but only documents had a budget. Every other bound was for one shard, one feed or one
credential: 256 MB of log, 96 MB of inbox and 128 MB of queue for each of 64 shards, 32 MB for each watched document, 1 GiB for each link. A rendered text was counted only after it had been made.

So the attacks came first: `quillmesh attack`. With only the documents' budget and Go's memory limit, at `--memory 512MB`, six of fourteen passed the budget:

| attack | peak MB | what held the memory |
| --- | --- | --- |
| named-versions | 989 | copies of 16 MB, charged to nobody; the bystander had a gap of 9 s |
| unread-answers | 794 | a text for each reader and watcher |
| full-logs | 715 | entries, and their copies |
| unread-changes | 649 | a backlog for each document; a gap of 13 s |
| inspections | 644 | 590 MB of rendered texts |
| refused-edits | 575 | 1,800,000 parsed patches in each request |

Go's limit alone is therefore no budget: it only makes the collector run without pause.

## The design

The budget is divided into [fixed shares](../../docs/operations.md#memory-and-disk). We did not build one common pool, so there are no figures for it. Shares were chosen because a full one has its own remedy
(unload, refuse, send a difference, fetch later), and because readers then cannot take the memory that edits need.
The shares add up to more than the heap. That holds against one client, which is the promise, and may not against several.

- **A rendered text is counted until the collector frees it** (`runtime.AddCleanup`). Caches, feeds and slow readers share one text, so no request could give it back.
  The price is that garbage counts too. A read that finds no room asks for a collection, at most ten a second, and tries again.
- **A named version is a paste**: it takes room among the bodies before it reads, and its author is charged. One over 64 MiB would not have fitted a chunk, and nothing refused it. It now gets 413.
- **The disk has two thresholds.** At the reserve a node refuses its own clients. At half of it, its replicas stop listening to the other sites, which to the protocol is a broken link, and needs no new rule.
  One threshold would not do: all disks fill alike, and sites that had all stopped listening would serve only stale reads. Telling the other sites to refuse edits would let one small disk stop the firm.

## What the attacks found

- **16 MB was copied on the loop**, by protobuf, for each site that a large edit was pushed to, and again at the receiver. A chunk's data now follows its message, which is put together once, in a job.
- **Narrow shares for pushed edits made a stall.** With room for two pastes, the refill attack gave gaps of 3 to 5 s, one of them at a healthy site. A dropped push is fetched only once its entry has been logged, and that
  site's whole log waits meanwhile. Those shares are now wide, and such a fetch goes ahead of a refill. After that no push was dropped in two runs. We inferred this cause, and did not trace a drop.
- **Logs stayed full for ever.** Each log keeps some entries for a site that might crash, and at 250 KB each those alone passed the share: 336 edits were taken, and the next 20,000 refused. A node that is short now keeps none for that.
- **Edits just under 256 KB were nearly free.** They were priced by their merge, but travel in the log, and three loops copy them. Once the logs no longer stuck, they took a node to 671 MB, with gaps of 4.5 s.
  At 100 ns a byte the same attack gave 473 MB and 0.6 s.
- **250,000 tiny documents in one shard** made a snapshot that took 340 MB to install and 7.5 s to be ready, and their refill had not ended after a minute more. A shard's limit now follows the budget: 60,000 at 512 MB.
  The refill also slowed as it went, from 2,000 documents a second to 500, because each checkpoint wrote again every record that had been refilled. It now skips those that never had an image. Neither change has a figure yet.

## Figures

    make attacks        # these rows had --duration 10s

One run each, with security on and no delay on the links. The machine's 32 cores were shared with other work (a load of 60 to 95), so **the gaps are upper bounds**.
The new nodes' disks were in memory; those of 0.1 were on a shared disk, and ran at a lower priority. Each cell is the worst node's peak resident memory, and the bystander's longest gap.

| attack | 0.1 | `--memory 512MB` | `--memory 1GB` |
| --- | --- | --- | --- |
| none | not run | 77 MB, 63 ms | 74 MB, 55 ms |
| tombstones | 201 MB, **over 60,000** ms | 221 MB, **513** ms | 232 MB, 305 ms |
| restart | 308 MB, **over 60,000** ms | 224 MB, **698** ms | 246 MB, 251 ms |
| inspections | 5,872 MB, **1,375** ms | 254 MB, 138 ms | 335 MB, 207 ms |
| named-versions | 3,074 MB, **783** ms | 450 MB, 294 ms | 703 MB, 431 ms |
| holds | 100 MB, **508** ms | 81 MB, 41 ms | 83 MB, 30 ms |
| refused-edits | 973 MB, 403 ms | 369 MB, 81 ms | 457 MB, 58 ms |
| half-sent | 329 MB, 217 ms | 157 MB, 352 ms | 179 MB, 461 ms |
| paste-and-delete | 2,212 MB, **904** ms | 461 MB, 162 ms | 899 MB, 152 ms |
| refill | 37,651 MB, **over 60,000** ms | 453 MB, 245 ms | 901 MB, 410 ms |
| heavy-documents | not run | 452 MB, 130 ms | 837 MB, 78 ms |
| heavy-restart | not run | 444 MB, **643** ms | 685 MB, **574** ms |
| many-patches | not run | 445 MB, 278 ms | 575 MB, 222 ms |
| old-bases | not run | 120 MB, 32 ms | 220 MB, 38 ms |
| tiny-documents | not run | 171 MB, 53 ms | 131 MB, 47 ms |
| full-logs | not run | 478 MB, 366 ms | 628 MB, 419 ms |
| unread-answers | not run | 352 MB, 134 ms | 435 MB, 72 ms |
| unread-changes | not run | 459 MB, 268 ms | 855 MB, 152 ms |

In 0.1, no node acknowledged in the minute that each was given after `restart`, and the wiped site never became ready; the attack went on during those waits, which is how `refill` reached 37 GB.
Under `refused-edits`, the bystander's paste took 33 s. Now every node acknowledged within 2.5 s of a restart, no paste took over 0.8 s, and every revocation took effect within 0.3 s.

A second run had the disks on the shared drive, and the load rose to 112 during it. Every node stayed within its budget (456 and 897 MB at most), and no bystander lost an edit,
but **15 of the 36 gaps were over 500 ms**. The longest were under `many-patches` (1.7 and 3.3 s), `paste-and-delete` (1.4 and 1.9 s) and `unread-changes` (0.8 and 1.3 s).
In one run at a load that fell to 9, with disks in memory and 512 MB, `tombstones`, `restart` and `heavy-restart` gave 144, 102 and 187 ms.

### On a quiet machine

`make attacks` at a429cbd, on a machine of 8 cores that ran nothing else, with real disks and 20 s for each attack. One run each; a third run of `tiny-refill` gave 187 MB and 421 ms.

| attack | `--memory 512MB` | `--memory 1GB` |
| --- | --- | --- |
| none | 74 MB, 20 ms | 73 MB, 23 ms |
| tombstones | 123 MB, 210 ms | 130 MB, 198 ms |
| restart | 183 MB, 198 ms | 179 MB, 226 ms |
| inspections | 206 MB, 99 ms | 316 MB, 47 ms |
| named-versions | 439 MB, 210 ms | 532 MB, 327 ms |
| holds | 79 MB, 31 ms | 77 MB, 41 ms |
| refused-edits | 236 MB, 95 ms | 347 MB, 67 ms |
| half-sent | 136 MB, 311 ms | 150 MB, 306 ms |
| paste-and-delete | 449 MB, 176 ms | 795 MB, 461 ms |
| refill | 446 MB, 103 ms | 897 MB, **1,356** ms |
| heavy-documents | 445 MB, 77 ms | 679 MB, 79 ms |
| heavy-restart | 446 MB, 92 ms | 802 MB, 162 ms |
| many-patches | 443 MB, 52 ms | 577 MB, 191 ms |
| old-bases | 91 MB, 35 ms | 91 MB, 26 ms |
| tiny-documents | 165 MB, 97 ms | 147 MB, 35 ms |
| tiny-refill | 194 MB, 335 ms | 315 MB, 334 ms |
| full-logs | 439 MB, 406 ms | 548 MB, 422 ms |
| unread-answers | 196 MB, 95 ms | 299 MB, 105 ms |
| unread-changes | 449 MB, 152 ms | 752 MB, 201 ms |

## The gap of 1,356 ms

We suspected large writes that delayed the log's syncs, the collector near its limit, and a copy on the loop. It was none of those, and it was not the refill.
Seven more runs gave 229, 316, 342, 405, 440, 769 and 1,707 ms. In the last of these, a build that printed what was slow showed the gap three seconds into the attack, long before the wipe.
No sync of the log took over 80 ms, no turn over 120 ms, and no push was dropped.

**The bystander's document had been taken for a slow one.** A merge is timed by the clock, which also counts the time that its goroutine was kept from running. With every core busy, one typed character
in a document of 15 KB was timed at 8 to 26 ms. One such reading sent the next merges to the heavy jobs, which have two of eight cores. The attacker's work had filled that queue, and jobs waited up to 870 ms in it.
The gaps that we traced ended in the millisecond in which a heavy job got its turn.

| a document's merges are heavy jobs | gaps in ms, `paste-and-delete` for 5 s at 1 GB |
| --- | --- |
| after one slow merge | 181, 190, 198, 206, 215, 219, 242, 425, **723**, **801** |
| after a second slow merge soon after the first | 176, 238, 258, 260, 266, 271, 292, 306, 329, **504** |
| **after two, and only if the document weighs over about 670 KB** | not measured on the quiet machine |

The second rule alone was not enough, because interruptions come in bursts. A lighter document can be loaded whole in the 4 ms that a job may take, so it is not the cause of a slow merge.
Its edits still leave the loop, and their author is still charged.
On eight cores of a machine with a load of 130, the chosen rule gave 385 to 623 ms in six runs, four of them over the bound. Each had 13 to 17 turns over 100 ms; we did not trace those gaps.

## All the attacks again, on quiet machines

`make attacks`, split over three virtual machines of 8 cores that ran nothing else. The first three gaps of each list are at 608a663. The fourth is a build with the two fixes below (2b3ce56 and 5f69487).
The peak is the highest of the four runs. No paste took over 0.8 s, and no bystander lost an edit.

| attack | 512 MB: peak, MB | gaps, ms | 1 GB: peak, MB | gaps, ms |
| --- | --- | --- | --- | --- |
| none | 79 | 31, 20, 19, 16 | 80 | 15, 16, 17, 27 |
| tombstones | 211 | 165, 136, 214, 283 | 305 | 123, 170, 159, 169 |
| restart | 243 | 119, 158, 124, 133 | 354 | 169, 189, 128, 199 |
| inspections | 220 | 87, 40, 104, 47 | 398 | 35, 82, 66, 83 |
| named-versions | 447 | 208, 186, 137, 200 | 762 | 154, 178, 205, 373 |
| holds | 85 | 25, 28, 25, 31 | 87 | 26, 36, 32, 30 |
| full-logs | 449 | 401, 380, 351, 380 | 578 | 267, 354, 427, 369 |
| comments | 431 | 126, 188, 202, 205 | 571 | 344, 295, 205, 351 |
| refused-edits | 266 | 72, 58, 53, 70 | 408 | 53, 207, 107, 54 |
| half-sent | 162 | 312, 263, 173, 302 | 182 | 293, 227, 197, 279 |
| paste-and-delete | 454 | 159, 106, 122, 133 | 902 | 239, 322, 181, 185 |
| refill | 459 | 166, 168, 149, 94 | 926 | 247, 288, 215, 207 |
| heavy-documents | 460 | 88, 86, 87, 121 | 694 | 66, 84, 88, 137 |
| heavy-restart | 457 | 95, 95, 128, 127 | 900 | 183, 109, 114, 125 |
| many-patches | 447 | 49, 81, 56, 59 | 732 | 83, 84, 68, 77 |
| old-bases | 117 | 22, 34, 30, 23 | 119 | 30, 42, 22, 27 |
| tiny-documents | 161 | 88, 81, 74, 70 | 243 | 178, 159, 148, 183 |
| tiny-refill | 296 | **561, 624, 590**, 86 | 280 | 377, 368, 358, 154 |
| unread-answers | 244 | 129, 81, 176, 99 | 444 | 151, 112, 151, 110 |
| unread-changes | 473 | 211, 129, 183, 123 | 904 | 183, 170, 133, 150 |
| suggestions | 435 | 81, 70, 68, 106 | 721 | 148, 106, 145, 142 |
| formatting | 468 | 217, 213, 201, 185 | 590 | 232, 170, 241, 207 |
| word-files | 442 | 61, 64, 86, 106 | 752 | 106, 112, 101, 115 |
| going-back | 299 | 146, 229, 195, 152 | 614 | 325, 320, 423, 309 |
| conflicts | 300 | 89, 84, 73, 61 | 258 | 69, 91, 58, 99 |

`comments` and `full-logs`, which we suspected, passed every time. **`tiny-refill` failed every time at 512 MB.**
A build that printed the loop's stack during slow turns showed one turn of 627 ms at the wiped site, eight seconds after its start, all of it in `Refiller.Advance`.
That copies 32 documents at a time, but a document that needs nothing gives up its place at once. So one call went through the whole queue, tens of thousands of documents, and read each one's record from the disk.
It now ends at most 512 in a turn (2b3ce56). Six more runs gave 92 to 95 ms at 512 MB, and 148 to 187 ms at 1 GB.

The other fix came from [a heap profile of a hundred documents](../measurements/starts-and-refills.md#a-hundred-documents-with-conflicts-and-history), and no attack had found it.

## What is left

- `full-logs` and `going-back`, at up to 427 and 423 ms, are the nearest to the bound. `full-logs` [once passed it](../measurements/rebuild.md), with 542 ms.
- A bystander's document of over 670 KB can still be sent to the heavy jobs by two interruptions close together. No attack has such a bystander.
- Nothing bounds how much of the disk one credential takes, and nothing can be deleted.
- A snapshot lists all of a shard's documents in one message, and no share counts it. In `tiny-refill` on a busy machine, encoding it held the donor's loop for up to 316 ms, and decoding it the wiped site's for 375.
- Compressed watches, watches of ranges, cursors and several nodes to a site were not attacked.

## Later rules for texts and disks

When the texts in use do not all fit, the smallest leave first, since they are the quickest to load again. Large ones leave first while together they take over five eighths of the share. A text stays for at least a second, and loads are served in order, so that none is shut out.

Each writer must leave free, above the disk's reserve, as much as it has lately written. Each credential must leave eight of a shard's places free for each document that it has lately created there, up to a quarter of them all.
These counts halve every hour, but not below what is gone of the room that is kept for others, so that waiting wins a credential only a part of that room.
