# The index's lanes and the sieves are gone, and shelved excerpts stay

Status: stands. A review of 51d006aa named these three as mechanisms that might not pay. Each was timed alone, on three crowded cores, in three alternate runs. Neither of the first two wrote anything of its own to the disk.

## The index's lanes

They described edits on four more cores once an index was 131,000 edits behind. `BenchmarkIndexing` was changed to hold the index back, and then to time it over 240,000 edits.

| µs an edit | without | with |
| --- | --- | --- |
| CPU | 13.8, 17.1, 13.8 | 22.1, 19.8, 24.2 |
| elapsed | 12.7, 16.0, 12.8 | 10.5, 9.5, 12.2 |

So they did finish sooner, and more cores would have helped further. But they spent half as much CPU again, and began only on a node that was already losing ground. One core indexes over 60,000 edits a second, which is above a document's ceiling.
**The cost:** where the index gets only part of a core, a flood outruns it sooner. [The patch](index-lanes.patch) brings them back.

## Sieves

    go test ./internal/formats/clause -bench 'Aged/search_for_a_passage' -cpu 1

| | with | without |
| --- | --- | --- |
| a search of the aged contract with four edits, µs | 323, 432, 338 | 641, 597, 538 |
| the text's weight, MB | 76, 70, 71 | 67, 68, 64 |

A search alone gains 40%. [A node under Day](../measurements/day-and-peak-in-0.4.md), which searches most, gained one or two points of its CPU, and its cores did not move. We did not run Day again.
**The cost:** 0.2 ms for a search in a large contract. [The patch](sieves-removed.patch) brings them back. The laws of searching stay, in `summary_law_test.go`.

## Shelved excerpts

`BenchmarkIndexing`'s 500,000 edits were played with no index, and with an image after each 50,000. One build made no volumes. The two ran side by side, on a disk in memory.

| | with | without |
| --- | --- | --- |
| chunks of images written, MB | 78.9 | 95.5 |
| the document's heap, MB | 85.1 | 89.2 |
| CPU for an edit, µs | 26.1, 22.4, 23.2 | 28.3, 26.1, 23.4 |

They save 17% of what images write, and 5% of the heap, so they stay. Their gain in CPU is within the noise. What they cost a real node's p99 is still not settled. [The crash](../bugs/0.5/DESIGN-1.md) that they exposed is fixed.

## The index itself is no cheaper

It takes 10 µs an edit in its benchmark, and was 5.1% of a node on twelve machines. On the real contract at 700 edits/s, it was 2.4% in one profile.

| % of the index, on twelve machines | |
| --- | --- |
| placing an old base's characters (`Locate`) | 27 |
| reading the edits from their segments | 13 |
| a keystroke's word | 12 |
| all else: passing edits, entries, thawing, compressing | 48 |

- Having `Locate` scan only 80 characters past its first question gave 9.8, 9.4 and 11.9 µs, for 9.9, 9.9 and 9.4. It was left out.
- **Building it on demand** was not tried. A text keeps its versions for only two minutes or 250,000 edits. A later first read of a clause's history, or a revert, would wait for a replay of half a minute for each million edits, which is [known-31](../bugs/0.2/known-31.md).
