# An independent check of early texts

It checked [early texts, and excerpts on the disk](../decisions/early-texts.md), on a crowded machine. It found no loss, wrong answer, crash or stall in the product. It did not measure speed or the heap.

## Found and mended

- **An edit allocated 3.3% more bytes than are recorded.** Each run of old excerpts grew its buffer from nothing. It is now 2.3%, and the counts were not recorded anew. Most of the rise that is left from this work is the index's sealed blocks and its copy of the leaves, which are meant.
- **The simulator's oracle listed the conflicts of an early text, and panicked:** seed 7740026 of `TestConflictsAreListedUnderFaults`. The runs that list conflicts now ask for the whole text, as a client's list does. So only the other runs read early texts.

## Left

**A list of conflicts that meets a damaged chunk of excerpts gets 500,** where it was answered from memory before. The node goes on, and fetches the chunk: the next list, a second later, was answered.
A reader would get the same if its text left memory, was loaded again, and had a new image saved, all during the one request. That was seen only with readers that a test kept for long.

## What held

Three real processes had a document of 8,000 to 35,000 large edits, on lines of 1 to 1.5 MB/s. One site came back, nearly always blank, under 18 kinds of read, a watcher, and edits of each mode, some sent to two sites at once. There were also decisions, comments and reverts.
Afterwards each acknowledged edit was there once, and the sites had the same text, conflicts, suggestions and comments.

| check | |
| --- | --- |
| While it had an early text: a cut, a kill, a settlement, an erasure, and a cut with 7,000 more edits | held |
| Its donor killed during the copy; half of the donor's chunk files spoilt | held, but for that 500 |
| Every site restored from continuous backups | the same text and conflicts |
| 0.3.1 and 5579637ab copy this build's images, and it copies theirs | the same texts |
| The race detector, on the returning process and on the new tests | nothing |
| Evictions, warming, restarts, saves and late jobs between the two steps: a new test, run on 3,000 seeds | held |
| Images, sweeps and checkpoints beside old readers of excerpts, 100,000 edits | held |
| Fresh seeds of eight of the simulator's tests | held, with the mended oracle |
| Eleven lines of the change, each taken out | Ten fail a test, three of them shown by tests that this check added. The one in `remakeIfDue` fails none. |

**The rig was wrong twice.** It compared the field `site` between sites. And it settled the conflict that held its own marks, and then missed them: so the first run's later rounds could not show a loss of those. With that mended, the rounds with a settlement, a kill and a long cut were made again, and lost nothing. That with a killed donor was not.

**Not checked:** sites of several nodes, an override during a copy, and structured documents. The simulator's texts are too small to leave excerpts on the disk.
