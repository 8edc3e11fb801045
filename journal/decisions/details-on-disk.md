# Conflicts' details on the disk, and the text before them

Status: open. **Nothing of this is built, and both targets are missed.** This is what we measured, and what the work would be.

**Problem.** After 3.6 million edits of Peak a node's live heap should be 80 MB, and was 157 to 171. A site that returns over 5 MB/s should have its own copy in 3 s, and needs 9.

## Where the bytes are

`go run ./internal/check/engine -after 1780`, with [scenes as bytes](lighter-images.md), after 3,555,296 edits:

| MB | heap | image |
| --- | --- | --- |
| settled rivals | 11.9 | 7.5 |
| excerpts of the window's patches | 9.1 | 8.7 |
| scenes | 4.7 | 2.8 |
| footprints and patches' records | 8.5 | 2.7 |
| the text, its segments, records, histories and all else | 38 | 7.3 |
| all | 72.4 | 29.0 |

The text has levelled off: it had 73 MB after 1.2 million edits. The rest of a node is about 31 MB. While an image or the index has a frozen copy, the leaves that edits and sweeps touch are there twice.
On a real node with a longer window, that took the heap from 127 MB to between 150 and 197.

## The roofline

| | with every detail on the disk | target |
| --- | --- | --- |
| live heap, MB | 47 + 31 = 78, between images | 80 |
| own copy at 5 MB/s, s | 0.8 to start, 2.0 for 10 MB, and about 0.3 to load: 3.1, with no other traffic | 3 |

So the whole design would reach the first target only at its best moments, and the second not quite.

## What stands in the way

[Shelved versions](shelved-versions.md) show how a text can leave chunks on the disk. That was cheap because old versions are seldom read, only in jobs, and never change. Details are none of those.

| | excerpts | settled rivals and scenes |
| --- | --- | --- |
| they change | never | a leaf's do whenever a sweep folds it, or it splits |
| a sweep reads them | each page once, on the loop | every scene, on the loop |
| a merge reads them | for retries, settlements and acceptances | for settlements |
| chunks of their own in today's image | possible: a part may have any number of pages | need a new layout, and so format 13 and a second codec |

So either sweeps and some merges learn to wait for the disk, or the loop reads it. A text that serves without its details must also hold back images, lists, and each merge that needs one.

## Options

| option | gain | verdict |
| --- | --- | --- |
| Excerpts alone as chunks | 9 MB of heap; a third of each image need not be written | The first step. It needs a job that opens a sweep's pages beforehand. |
| A plain read from the image's first 7 MB | the benchmark's own copy in about 3 s | No. [Another site](through-another-site.md) answers those reads after 1.1 s already. Edits and watches are what wait, and they need footprints. |
| Shelve the older half of the window | 16 MB of heap | No. Peak's bases are up to a minute old, and each edit would be merged twice. |
| The index without a thawed copy | about 9 MB of histories, while it runs | It must count at each edit's base, which only histories make quick. |
