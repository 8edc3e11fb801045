# The text before its details, and what a busy contract's heap holds

Status: early texts were deleted in 0.5, when [every returning site began to pass its requests on](passing-on.md). **Both targets were missed.** It continues [details on the disk](details-on-disk.md).

**Problem.** After 3.6 million edits with a site away, a node's live heap was 372 MB, against 280 in 0.3.1 and a target of 80. The site's own copy took 23 s at 5 MB/s, against 3.

All figures here are from three nodes and their load on three crowded cores, with `--batch 4ms`. **The full benchmark was not run again.** "Aged" is a store of 1.3 million edits, with a window of about 280,000.

## Why 372 MB

- **That command measures a flood, and not Peak.** With `--age-tail 1m`, the two minutes of usable versions still hold 50 s of ageing at full speed: over a million edits, at about 170 bytes each.
  So a build that ages faster shows a larger heap and a larger image. The run did not record its rate.
- **The index's lanes are new in 0.4,** and work only with eight cores or more, on the backlog that a flood leaves. They took 34 to 67 MB.
- **The figure is one collection's,** and jobs come and go. With the same 880,000 edits in the window, 0.3.1's profiles had 186 to 278 MB, and this release's 173 to 293. Its text is not heavier.

So the first two probably share the 92 MB. We did not measure how.

## What every MB is

| MB | aged | a flood of 1.15 million edits | what it must be |
| --- | --- | --- | --- |
| leaves and their footprints | 27 | 55 | Edits on any usable base need them. |
| histories | 7 | 35 | Likewise. |
| records of edits and patches | 8 | 30 | Likewise. |
| settled rivals, brackets and scenes | 20 | none yet | 3, for the brackets |
| excerpts | 9 | 34 | under 1 |
| the rest of the node | 20 | 25 | |
| **between jobs** | **93** | **180** | **66; 145** |
| what edits copy while a job has a frozen text | to 15 | 30 to 70 | |
| the index's job | to 15 | 60 to 100 | |
| pages that a sweep has open; edits that await one | 3; 7 | 13; 25 | |

These are from sampled profiles. So 80 MB is beyond reach during a flood's window, unless a base of a minute ago is made to wait some seconds for the disk. At Peak it needs the rivals and scenes on the disk too, and smaller jobs.

## What was done to the heap

| change | gain by itself | cost |
| --- | --- | --- |
| **Old excerpts stay in the image's chunks** (`text/excerpt_shelf.go`), which later images keep | 13 to 20 MB became 0 to 2, in the flood of 880,000 edits. An image writes about a third less. | A sweep reads 256 KB from the disk every few seconds, on the loop. Damage there has the text fetched again. |
| The index packs each block as it fills, and gathers half as many edits at once | Its lanes took 16 to 41 MB, for 34 to 67. | One more pass over the leaves for each 49,000 edits |
| The index's frozen text drops its footprints | Not measured. Profiles had 10 to 23 MB of old ones in a flood. | A copy of each leaf's head |

The image's layout is the same. Its first part of excerpts now has all the old pages, and the next few are empty, which every build reads.

**What it costs Peak is not settled.** In two alternate pairs of 36 s on the aged store, a node took 0.64 and 0.56 cores, for 0.63 and 0.62 before. Its live heap was 86 to 125 MB, for 101 to 125.
But p99 was 98 and 258 ms above the floor, for 52 and 50. The machine was crowded, and other changes came in between. Reading excerpts back did not show in a profile. An image now has about 80 chunks for 30, and the short ones go through Pebble: look there first.

## What every byte of a return is

| MB, aged | | |
| --- | --- | --- |
| the snapshot | 0.2 | |
| words, live and deleted, segments, keys, records, footprints, brackets, the newest excerpts, and the tail | 10.4 to 11.6 | Merging needs them. |
| older excerpts, settled rivals and scenes | 18 to 20 | Only lists, settlements and some retries do. |
| history | as much as was missed | It came last already. |

**Decision.** A text of 8 MB or more has its details in chunks of their own, which its manifest marks. A site copies the rest first, and decodes an **early text** from that (`text/early.go`, `document/early.go`).

- It merges edits, and serves every reader but those of conflicts' details. Requests that may need more still go to another site.
- The law is that it gives what the whole text would, or says that it cannot. A settlement ends it, and the site is then as it was before.
- The gap stays open meanwhile, so no rule of the protocol changes. An earlier build drops the marks, and copies the image as before.
- The whole text is loaded aside, and then takes over with no break for watchers.

| its own copy is current in, s | |
| --- | --- |
| before | 10.6 |
| with an early text | 5.4, 5.5, 5.4, 5.7, 5.1 |
| on an empty disk; with a reset, counted from that | 5.8; 7.5 on the stale disk, and 4.3 on an empty one |

One traced return had its links after 0.65 s, its snapshot after 1.1, the early text's bytes after 4.3, and that text after 5.2. The details had come after 9.1 s, and the whole text after 11.2.
The copy got 3.5 MB/s, since the line also carried the edits, and the text for the reads that were passed on. So the roofline for these bytes is about 3.5 s.

After the flood of 880,000 edits, one run took 17.1 s for 19.4, on cores that tests were using too. There the window itself is most of the image.

## Left, and options that lost

| | |
| --- | --- |
| **A site that kept running gets no early text** | It was built so at first. But that site has a text from before its outage, which can list conflicts if it is cut off again, as promise 6 asks. Its edits still wait for the whole copy. |
| A text with a cold history gets none | Its snapshot and log could come last in the same way. |
| The donor makes a light image, with a minute's versions | It would save about 1 s at Peak, and most of a flood's. But it costs a thaw, a sweep and an encoding for each return, and an older base would end it. Not built. |
| Shelve a flood's versions once they are unused | An edit on one would stop the contract for seconds, at every site. |
| Sweeps wait while a job has a frozen text | In a flood both run nearly all the time, so one would starve. Not built. |
| Settled rivals and scenes on the disk | 17 MB. Every sweep rewrites them. |

**A wrong guess.** A volume of excerpts first came back only when a sweep opened it. The law's test found readers whose pages had been dropped unopened. Now an image brings back whatever it does not keep.

**The simulator's seeds moved,** since its images have more chunks. Seed 2 of `TestAFormatIsTurnedOnUnderFaults` then met [`set-aside-1`](../../docs/limits.md#what-no-build-can-fix), in a replaced process that had restarted with an entry of its own. It passes since the random runs refill such a disk.
