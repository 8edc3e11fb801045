# stalls-new-1: a busy contract's last edits replay ten times slower than is expected, so a return is late

**This is open.** The fix of [known-2](known-2.md) brought it in. It is the cost that [check-5](check-5.md) names: a stretch in which no old character is left.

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
None was tried. Three directions:
- Leave out of `unseenBetween` each edit of one patch whose claim opens at or after the left neighbour. It cannot be open from before, and if none is left there is nothing to search for.
- End the search by the bases of those few edits, and not of all unseen ones.
- Count in `Manifest.Replay` all the time that merges took. That brings more images.

## Tests
`TestBugEditsAreSlowInAStretchThatIsNewerThanSomeBase`: such a search makes an edit 50 times slower.
