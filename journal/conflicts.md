# Conflicts that last, and what they cost

**Problem.** Promise 8: where two authors' edits meet unseen, every site lists the place until a person settles it. The old overlap marks saw only two rewrites of one character, and lapsed after two minutes.
The list must be the same at every site for each version, since a settlement replaces the range that its base listed. At Peak most rewrites collide, so what lasts must be bounded by the text.

**The result is exact, and it is not cheap.** At Peak it more than doubles the time of a merge, and makes the image four times as large. The last section says what would cure that.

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

## Cost

`BenchmarkPeak -age 1500000`, with the same edits for each build, on a shared machine with a load average of 12 to 68 on 32 cores. Times include purging.

| | before | dfe7d58: rivals in each leaf, log in rows | now: one set for each conflict, log in columns |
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

Reads count the open claims from the document's start. At Peak, passages near the end take 16 ms, finding a conflict by its ID up to 280 ms, and listing all of them 0.7 s.
A reader holds up to 60 MB of the patch log unpacked, and a sweep holds its share of the window. Neither is in the document's weight.

**What would cure it.** The patch log and the rivals' words repeat what the history has on disk. If a conflict kept only its rivals' dots and the list read the rest from there,
about 20 of the 46 MB and the time for compressing would go. The history could not yet be read by edit when this was built.

## How we know

`TestAgreesWithModel` compares every patch with every other, by characters that it never purges. It checks lists, IDs and settlements at old versions, through copies, half-done sweeps, cold histories and restarts.
It found one bug: a sweep missed the patches of an edit that spanned two pages of the log. `TestBatchesAgreeWithApply` does the same for parallel merging.

The simulator's `TestConflictsAreListedUnderFaults` knows only which characters each edit saw. It requires every two inserts that met unseen to lie in one conflict, every listed rival to have a cause, and one list for each version.
`make mutants` plants three bugs: telling only the later patch, letting conflicts lapse, and counting one author's edits. Seed 1 catches each. The simulator settles no conflicts.
