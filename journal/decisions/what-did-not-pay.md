# The index's lanes and the sieves are gone

Status: stands. A review of 51d006aa named them as mechanisms that might not pay. Each was timed alone, on three crowded cores, in three alternate runs. Neither wrote anything of its own to the disk.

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
