# Late words in a range's history

Status: stands.

## The problem

An independent check found one range in 999 whose history lacked a deletion inside it.

The index keeps a replacement as one effect: so many characters for so many. Words that were written among the old ones, and come later in the agreed order, land beside the new ones. Going back, their range was carried past all the old words.
So it lacked the replacement, and every deletion among those words. In the other order it had them. Two edits are enough: in "abcdefg", one replaces "cde" by "NEW" and the other inserts after "c".
Of 20,000 seeded stories of up to 8 edits on 8 letters, 1,175 checks found a letter inside a range whose history had no deletion of it.

## The law

A range has a deletion of each letter that its authors' own neighbours put inside it. It has every edit that only deleted such a letter, or one that was written right beside it. It holds for 200,000 seeds, and the test runs 4,000.

| option | verdict |
| --- | --- |
| Let a range cover the remains of all deleted text in it | No. With no rival at all, words typed after a replacement would get the history of its old words. The check had assumed this. |
| Treat every insert with a removed neighbour as inside a replacement | No. A clause added after a rewritten one would get that one's history, in one order only. |
| **Note in the trace on which sides of an insert a rival has removed words** | Chosen. It extends the gaps that parted replacements already had. |

Locating every insert's neighbours made indexing 5 to 18% slower. A look at the next few segments of the leaf now rules most out: 18.0, 15.1 and 14.9 µs an edit, against 18.6, 14.5 and 14.5 before, in pairs on busy cores. The index has 103.7 bytes an edit, against 104.1.

## What the seeds found on the way

- Where a rival has removed all between two patches, a deletion becomes part of the other's replacement. It now has a mark.
- A deletion and an insert that touch put the new words after the old ones, so both sides count.
- The removed words may be some that the insert's author never saw.
- Whether a replacement was parted depended on rivals at its edit's other patches. Two sites then gave different histories for one earlier version, in 2 of 20,000 seeds. None of 45,000 does now.
- A mark for the old words of every replacement that lost them to a rival failed: of "45" and "61", which both replace "30", one got the other's edit. So a range may have only one of the rivals that replaced a letter.

The price is that where three concurrent edits touch, a range can have a neighbouring replacement that another order would leave out.

## Acceptances and reverts

An acceptance is logged on the newest text, where the old words are gone, so it had no wedge. Its gaps are now found on its author's base. Accepted words then have the same makers as a merge that lands in the same place.
That base is unknown once it has expired, and says nothing if the words around the suggestion were written again elsewhere. The acceptance then counts as words typed after the replacement, which is what its reviewer saw.

The same check found one revert in 199 that forgot a letter. A rival's insert had parted a replacement into several effects, and the later ones counted as plain deletions. So they stayed gone when somebody deleted around them, and came back when somebody deleted all the new words.
The trace's gaps already say which effects belong together, so a revert now reads those. The law, that old words come back while any of the new ones are left, failed at seed 33 and now holds for 40,000.
