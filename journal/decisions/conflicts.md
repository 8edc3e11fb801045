# Conflicts that last, and what they cost

Status: partly replaced: its claims, by [marks](conflict-marks.md).

**Problem.** Promise 8: where two authors' edits meet unseen, every site lists the place until a person settles it. The old overlap marks saw only two rewrites of one character, and lapsed after two minutes.
The list must be the same at every site for each version, since a settlement replaces the range that its base listed. At Peak most rewrites collide, so what lasts must be bounded by the text.

**The result is exact, and it is not cheap.** At Peak a merge takes 1.8 times as long as without it, and the image is three times as large. [Making it cheaper](#making-it-cheaper) says what helped, and what we did not build.

## When do two patches meet?

The contract says "overlap or touch", which is plain for one base. For two bases the rule must be symmetric, because sites apply the two patches in either order. All but the last of these lost on paper.

| rule | why not |
| --- | --- |
| The later patch finds the earlier one's segments between its neighbours | It is not symmetric. And a segment records at most one deletion from each site, so most pure deletions in a crowd leave no trace. |
| Their ranges touch in the text that is being read | Deleting a word would make a conflict of two old edits on either side of it. |
| The whole intervals between their neighbours intersect | It is symmetric, but each of k inserts at one place covers all the others: k²/100 entries in leaves. |
| **They claim a side of a character that both authors saw** | A patch claims what it deletes, and the near sides of its two neighbours. |

A claim has a piece for each fragment of the deleted text, so a tiny request could add megabytes. A deletion of over 1,000 characters therefore claims its whole interval, with one piece in each leaf.

One case is missed. An author has two edits in flight, one of which deletes both neighbours of the other's insert. Somebody who has seen only the deletion inserts there. The two inserts share no character.

## What is kept

- **In the window,** each patch has claims in its leaves, a record with its first rival from each site, and an entry in the patch log with its ID, author, and the words that it deleted and inserted. Any patch may yet get a rival, so all pay this.
- **Afterwards,** the two ends of a claim that had a rival become brackets, in the [slots](pins.md) that pins use. A slot is in conflict if more brackets open before it than close, so a sweep can fold them a leaf at a time.
- **A conflict's details** are its latest 20 rivals, the IDs of its earliest 32, and the deletions from its 16 oldest bases. "The first n in a fixed order" gives the same result however the set is split up, so sites can fold at different times.
  Keeping every deleted word would grow with the edits. So `original` is whole for any number of rivals on up to 16 bases, and for the listed rivals always, but not beyond that.

A conflict reaches to its patches' neighbours, so words typed later at either end are inside it. A tight range needs two more anchors for each patch.

## Crowds

A patch that has a rival among the edits that its site had seen is *born* in conflict, and two such patches have nothing to tell each other. Claims to one slot are piled, so that a search can stop at the first.
We guessed that this covered crowds, and missed one author with many edits in flight, none of which is ever born. A pile now knows how many of its last claims are one author's.

Edits a second for 60,000 at one place (`BenchmarkRivals`):

| | before conflicts | with piles | and runs of one author |
| --- | --- | --- | --- |
| 400 authors insert, on one base | 85,000 | | 61,000 |
| the same, on stale bases | 49,000 | | 41,000 |
| one author inserts | 96,000 | 1,100 | 43,000 |
| 400 authors rewrite one word | 71,000 | | 11,000 |

The last is still linear in the crowd, since only claims to a single slot are piled.

## What it cost at first

`BenchmarkPeak -age 1500000`, with the same edits for each build, on a shared machine with a load average of 12 to 68 on 32 cores. Times include purging.

| | before | dfe7d58: rivals in each leaf, log in rows | eb46992: one set for each conflict, log in columns |
| --- | --- | --- | --- |
| µs for each edit | 8 to 12 | 29 | 20 to 27 |
| heap, MB | 30 | 106 | 76 |
| image, MB | 7.4 | 47 | 29 |
| decoding, ms | 77 to 128 | 248 | 135 to 245 |

Of the 46 MB, claims are 14, brackets 13, the patch log 10 and records 7. The weight is nearly flat: 73, 76, 78, 78 and 79 MB after one to five million edits, with about 8,000 conflicts.

With Hot's mix through `ApplyAll`, but a window of only 3,100,000 edits, an edit went from 11-17 µs to 20-29, the heap from 304 MB to 897, and the image from 69 MB to 308.
So one document can no longer be counted on for 50,000 edits a second. The tenth longest step of purging at Peak went from 0.8 ms to between 4 and 10.

On separate machines, side by side at 3d5db60, a node at Peak used 12% more CPU, and the acknowledgement's p99 went from 5 to 7.8 ms in one pair and from 16 to 23 in another. Day's live heap went from 195 to 285 MB.
A third of the merge there was a search of every pile in a leaf, and the page compressor was made anew after each garbage collection. Both have been mended since, and not measured again on a cluster.

## Making it cheaper

A profile at Peak gave conflicts over half of the time: 21% for folding in sweeps, 9% for compressing the patch log, 8% for claiming, and the rest for moving claims with their characters.
These are single runs of `BenchmarkPeak -age 1500000` on one separate machine. The last column leaves out about 1.3 µs an edit for compressing, which another goroutine does.

| | without conflicts (acc99a7) | before (5d207ec) | after (4386a24) |
| --- | --- | --- | --- |
| µs for each edit | 9.4 | 19.8 | 16.9 |
| heap, MB | 30 | 76 | 76 |
| garbage, bytes for each edit | 1,099 | 2,277 | 1,320 |
| image, MB | 7.4 | 28.6 | 24.6 |
| decoding, ms | 70 | 112 | 87 |
| tenth longest merge, ms | 1.0 | 2.3 | 1.2 |
| tenth longest step of purging, ms | 1.3 | 3.5 | 1.5 |

**So the pauses are nearly back to what they were, and the memory and the image are not.** We did not run Hot again at its full size.

| what we changed | why, and what it gave |
| --- | --- |
| The first image that needs a page of the log compresses it | Each page had stopped the edits for 1.4 ms. The p99.9 of one merge went from 1.4 ms to 0.17. Until then a page takes 82 bytes a patch, not 31. |
| A rival is a rank and an encoded body | Folding had parsed and written 20 whole rivals for each conflict that it touched. It now copies their bytes. |
| A sweep carries a conflict's rivals as a list | It had packed them again in each leaf, and a busy clause has hundreds. It now puts them down only for a reader or a settlement, or once there are 192. With the row above, folding went from 4.4 µs an edit to about 2. |
| A sweep opens its pages first, one in each step | The first busy leaf had opened them all. They now count in the document's weight. |
| An image leaves out a patch's ID and author if its edit's record gives them, and a patch that is born in conflict names no rivals | The records went from 2.8 MB to 0.5, and the log from 9.8 to 8.3. Coding a claim by its distance from the same patch's last saved another 0.5. |
| Claims are decoded on several cores | At 1,000,000 edits, decoding went from 194 ms to 123. |
| A leaf counts how many more claims open than close in it | A read starts at the nearest place that no claim spans, and not at the document's start. Passages went from 17 ms to 0.4. |
| Finding a conflict looks for its ID first, and reads only that place | It went from 261 ms to 22. A conflict with rivals on every page of the log still costs a pass over that, about 100 ms. |
| The history's second text ignores conflicts | It never lists one. On a real node at Peak the live heap went from 158 MB to 108, indexing from 1.1 s in 15 to 0.8, and the history's images lose two thirds of their size. |

**Two things that we tried and took back** (0428905).
Sweeping half as often saved 1.4 µs an edit, and made the image up to 8% larger. The image matters more.
That also took the window just past the 24 MB of pages that a list might keep open, and listing everything went from 0.7 s to 10.7.
A list now reads the rivals of many conflicts in one pass over the log. It works in about 10 MB, which the node's budget counts. A first page takes about 110 ms, as before, and all 8,900 conflicts take 1.1 s.

### On real nodes

Three 4-core machines ran `quillmesh bench peak`, with round trips of 80, 160 and 240 ms and TCP segments of 1,460 bytes. Once the window was full, the farthest site was wiped again and again.
The time runs from its launch until a client had read the whole text there, not stale. Each column is one run.

| | before (5d207ec) | after (4386a24) |
| --- | --- | --- |
| live heap of the other two nodes, MB | 182, 183 | 128, 126 |
| their cores | 0.85, 0.84 | 0.72, 0.84 |
| the acknowledgement's p99 above the floor, median of 5 s periods before the first wipe, ms | about 13 | about 10 |
| a wiped site is current, s | 2.7, 3.9, 3.5, 3.3 | 2.5, 3.3, 2.5, 2.6 |
| the same on three slower machines, 20 times | | 2.6 to 4.4, with a median of 3.2 |

**Promise 2 was therefore not kept reliably on such machines,** before [the copy was paced](#pacing-the-copy). [Without conflicts](../measurements/starts-and-refills.md#promise-2-on-separate-machines) it took 2.0 to 2.6 s, though on other machines.
In nine traced returns on the slower ones, the image of 17 to 20 MB was there after 2.1 to 3.0 s, decoding took 0.2 to 0.3, and replaying up to 37,000 later edits 0.1 to 0.6.
We tried an image every 10 s in the place of every 17. In 20 more returns the median replay fell from 0.39 s to 0.22, but the whole took 2.7 to 4.1 s, with a median of 3.3, so we did not keep it. It is the copying that must shrink.

On one 8-core machine, two pairs of `quillmesh bench peak` gave a p99 of 9.8 and 5.7 ms before, and 6.5 and 5.2 after. The live heap went from about 92 MB to 68, and the cores stayed at 0.82 to 0.85.
There `quillmesh bench catch-up --fault wipe --behind 400000` was current in 2.3 s, and passed its checks.

### Pacing the copy

We traced returns on three 8-core machines, with the same load, round trips and segments, and without TLS. The farthest site was wiped every 8 s. This is a quick return, in seconds from the launch:

| | |
| --- | --- |
| 0.37 | the first link is up |
| 0.94 | the snapshot, of 0.7 MB, is here, from the site 160 ms away. The first 16 MB of the text are asked for 20 ms later |
| 1.30, 1.48, 1.65, 1.82, 1.97 | 1, 2, 5, 17 and all 20 MB are written: six round trips of slow start, on 32 connections |
| 2.19 | the image is decoded |
| 2.29 | the later edits are replayed |
| 2.34 | a client has read the text, not stale |

**We guessed that the copy was bound by round trips, and that was true only of the quick ones.** Half of the copies took twice as long. They began alike, and ended with about one chunk in each round trip.
The donor had sent 36,000 packets again in 16 returns, though no loss was injected. We take it that the 32 connections send their windows at one moment and overflow a queue, which we did not find. A connection that loses packets then crawls through what it has been given.

One build took its settings from a file, and the settings took turns. The first four rows are one run, with texts of 15 to 24 MB, and the rest another, with 23 to 27 MB.

| | returns | the copy, s | current, s | median, s | over 3 s |
| --- | --- | --- | --- | --- | --- |
| as it was | 6 | 1.01 to 2.21 | 2.24 to 3.42 | 2.68 | 2 |
| ask for 32 MB at once, not 16 | 6 | 1.02 to 2.51 | 2.47 to 3.96 | 3.50 | 4 |
| that, on 64 connections | 6 | 0.86 to 2.30 | 2.19 to 4.00 | 2.88 | 3 |
| that, on 128 | 6 | 0.86 to 2.17 | 2.34 to 3.90 | 2.88 | 3 |
| as it was | 17 | 1.01 to 2.18 | 2.39 to 3.92 | 3.30 | 12 |
| ask for 8 MB at once | 7 | 1.06 to 2.77 | 2.46 to 4.17 | 2.78 | 1 |
| at most 192 KB in flight on a connection | 7 | 1.01 to 1.15 | 2.32 to 2.87 | 2.50 | 0 |
| the kernel paces each connection, up to 3 MB/s | 8 | 1.01 to 1.06 | 2.37 to 3.35 | 2.69 | 1 |
| **it paces them, with no limit that matters** | 16 | 0.99 to 1.17 | 2.39 to 2.95 | 2.58 | 0 |

We kept the last, which is one socket option on Linux. The limit of 192 KB did as well, but would hold every link to 6 MB in a round trip, and so slow a long refill.

**The margin is thin.** The return of 3.35 s had a quick copy, and then spent 1.0 s on replay, which otherwise took 0.1 to 0.8 s. We did not measure the slower 4-core machines again, nor with TLS, nor a larger window together with pacing.
Pacing may add a part of a round trip to a large message on new connections: the snapshot seemed to come some tens of milliseconds later. We did not time large pastes.

### What we did not build

These lost on paper. Of the 23 MB of an image at 1,000,000 edits, the text is 7.2, the log's words 4.6, the rest of the log 3.7, settled rivals about 4, claims about 3, and records 0.5.

| option | why not |
| --- | --- |
| Keep only dots, and read rivals from the history | The history's edits lack the deleted words, it expires, and a refilled site gets it late. A conflict outlasts it, so each sweep would have to copy from the disk. |
| Read the words from the text's own tombstones | A rival's deletion often settles first, and purges what a patch in the window also deleted. And a patch's letters may lie in dozens of leaves, which a sweep would have to look ahead through. It would save 4.6 MB at most. |
| Leave the words out of the image alone | Writing an image would have to unpack the whole log, and a load to walk every segment and claim again. That costs about what it saves on the link. |
| Keep no claims, and work them out on demand or in the sweep | A patch is offsets into its base. The watermark passes that base up to a minute before it passes the patch, and then the offsets mean nothing. |
| Drop a born patch's claim to characters that two other authors had deleted | This is the best idea left for memory, since 83% of claims are born at 20,000 edits a second. But a long deletion meets claims to characters that it never saw, so the rule for meeting would have to change, in the model too. |
| Send the log and the settled rivals after the text | This is the best idea left for promise 2: a site could merge with 11 MB of the 23. But sweeps, images, lists and the merging of a retried edit would all have to wait for the rest. |

**The constants that were raised stay so.** A short document with 36,000 edits still takes 3.6 MB, against 1.5 without conflicts and 4.0 before, so cold histories keep their limits.
The flood test's document needs its 6 MB, and fails with 3, 4 or 5.

## How we know

`TestAgreesWithModel` compares every patch with every other, by characters that it never purges. It checks lists, IDs and settlements at old versions, through copies, half-done sweeps, cold histories and restarts.
It found one bug: a sweep missed the patches of an edit that spanned two pages of the log. `TestBatchesAgreeWithApply` does the same for parallel merging.

The simulator's `TestConflictsAreListedUnderFaults` knows only which characters each edit saw. It requires every two inserts that met unseen to lie in one conflict, every listed rival to have a cause, and one list for each version.
`make mutants` plants three bugs: telling only the later patch, letting conflicts lapse, and counting one author's edits. Seed 1 catches each. The simulator settles no conflicts.
