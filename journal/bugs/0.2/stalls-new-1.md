# stalls-new-1: a busy contract's last edits replay ten times slower than is expected, so a return is late

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

**Fixed by [marks](../../decisions/conflict-marks.md), which have no such search:** `TestEditsAreNotSlowInAStretchThatIsNewerThanSomeBase`. What follows is about the earlier fix, for one author, which has gone with its tests.
The fix of [known-2](known-2.md) brought it in. It is the cost that [check-5](check-5.md) names: a stretch in which no old character is left.

## How it showed
On eight cores of a busy machine, with TLS, 25 MB/s and Peak going on throughout:

    quillmesh bench catch-up --secure --bandwidth 25000000 --watchers 3 --duration 1s --warm-up 2s --behind 20000 --again 1 --data DIR

`DIR` held a contract that an earlier run had aged by 570,000 edits, at Peak's pace.

| seconds until the whole contract, not stale | |
| --- | --- |
| 20,000 edits behind | 4.6, 3.7, 5.4 |
| wiped | 5.1 |
| behind, counted from a reset | 5.9 |
| wiped, counted from a reset | 10.3 |

That earlier run (`--behind 260000 --again 3`) was cut short before it printed its figures. By its logs, its first returns took about 15 s. Promise 2 lets edits pause, and they did not. But most of the replay would be left if they had.
A run with 3,600,000 missed edits was given up, since the machine could make only 10,000 a second.

## Cause
Without a reset the chunks were here after 1.9 to 3.0 s. The image was decoded in 0.3 s. The edits since that image then took 0.3 to 3.6 s, and once 7.2 s for 35,000, where the manifest expected under 0.6.
Three quarters of that is `coverSearch.advance`, called by `meetStraddled` about once for each edit. It goes left until it meets an undeleted character that the bases of all the unseen patches show.
Those bases are up to two minutes old, and a busy clause has no such character. So it read 20 leaves on average, and at times over 300.
`Manifest.Replay` counts nothing of an edit's first 200 µs beyond its estimate, so images do not come sooner.

Twice the donor also went unheard for 1.2 s while its chunks filled the link, and the fetch began again, which cost 0.2 to 0.3 s. Its control connection probably gets only the share of one bulk connection.

## Fix
With security on, that load has one credential, and so one author. No edit is then born in conflict, which is what spares most edits the search. A document with one author is spared it too, but an image did not keep that fact.
It is now worked out when the image is read. And a search no longer looks up the patches that both open and close within a leaf that it passes.

The edits of such a run were replayed after an image of the first 340,000, once each, on a busy machine:

| µs an edit, in three stretches | before | after |
| --- | --- | --- |
| one author | 77, 104, 61 | 19, 23, 23 |
| each writer its own author, as in a firm | 21, 22, 29 | 20, 22, 24 |
| one author, and another for one edit in 5,000 | 71, 108, 128 | 50, 71, 78 |

The conflicts were the same before and after. In the last case, an edit of the first minutes took 100 to 220 µs.

The first command was then run once more, on a contract of about 450,000 edits, with the other cores busy. The site was identical after 2.9 and 3.3 s when it was behind, and 3.0 s when wiped.
Counted from a reset it took 3.3 s, and 5.5 s when wiped. So on a link of 25 MB/s, while Peak goes on, the 3 s are still missed: see [stalls-4](stalls-4.md).

## A bound on the replay
The search is as slow as it was, but fewer edits are left to replay. [Images are put off for 3 s at most](late-load.md), and each leaf that a search reads now counts as 4 µs of `Manifest.Replay`.
`bench catch-up` was run once for each row, at 25 MB/s without TLS, on a contract of 140,000 edits, while Peak went on. The machine was crowded. For the first two, a scratch build renamed the authors.

| seconds | stale disk | wiped | stale, from a reset | wiped, from a reset | longest replay |
| --- | --- | --- | --- | --- | --- |
| one author, and another for one edit in 5,000; leaves not counted | 2.5 | 2.9 | 3.7 | 3.5 | 1.0 |
| the same, with leaves counted | 2.0 | 3.1 | 2.5 | 3.9 | 1.1 |
| each writer its own author, with leaves counted | 1.9 | 2.7 | 2.4 | 2.8 | 0.7 |

So the replay is about a second, where it had been up to 7, and **the 3 s are still missed at times**. The first two rows do not show a gain from counting leaves:
on that machine such merges took over 200 µs, and so were counted already. It is for those of 50 to 200 µs, which were not.

[Later runs](../../measurements/timed-returns.md), with one author, replayed up to 50,000 edits in up to 1.5 s. The search was not changed again.

## Tests
`TestASearchForRivalsCountsTowardsTheNextImage` (removed in a0f01cf2). `TestAnImageKeepsThatItsLastPatchesHaveOneAuthor` (removed in a0f01cf2). `TestEditsAreNotSlowInAStretchThatIsNewerThanSomeBase` shows what is left: such a search makes an edit tens of times slower.

## Cost
Reading an image looks at the records of its last author's patches once more.
Counting leaves brings more images. With many authors at Peak, a new contract got one every 4.5 s in its first minute, for one in 8 s. Later the leaves added a twentieth to the estimate.

## Tried and failed
Finding the straddled patches from the leaves between an edit's ends, with no search. It was exact, but the same edits have deleted neighbours, and made the same search for those: 105 µs for 99.
Counting all the time of merges in `Manifest.Replay`. An ordinary edit took 45 to 80 µs to merge as it came, and 15 to 30 to replay, so every busy document would get three times as many images.

## Independent check
The text's random histories and its tests of conflicts were run with the old search beside the new, and with a look at the unseen patches whenever a search was spared. No rival was missed.
