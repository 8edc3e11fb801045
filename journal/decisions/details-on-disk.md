# Conflicts' details on the disk, and the text before them

Status: built for many documents in a short memory. For one large document, [old excerpts are on the disk and the text is sent first](early-texts.md). **Both targets are still missed.**

## Many documents

**Problem.** A conflict that nobody settles keeps its rivals' excerpts and its scene. In a firm's load those were 79 KB of a text's 205, and grew fastest just when the node was slow, since late answers make conflicts.

**Decision.** A [cold history](shelved-versions.md) can already reproduce the details, since it is a whole snapshot and the edits since. So a text that has one may simply do without them (`text/details.go`).

- Its sweeps treat every conflict as crowded, and keep two brackets for it with nothing in them. Merging, `overlap` and the marks of passages need no more.
- A list or a settlement gets them back as an old version is got back: by a job, before the text is used. If a caller forgets to ask, the text decodes them itself, so the answer is never wrong.
- They go once the share is half full, if nobody has asked for them within the document's stay, and if they are a sixteenth of its weight.
- Such an image has the old layout and a new first byte, so it needs format 13.

The law is that a text which drops its details at any moments reads, lists and settles as the model does. It held on 300 random histories.
One text of 10 KB with bases up to 30 edits old weighed 103 KB after 4,000 edits, and 147 KB with its details.

**It costs** the first list or settlement a decoding, of up to a second, and that document's edits wait for it. We chose that over decoding apart for each reader, since an open page lists again and again, and a settlement follows a list.
A document that is idle keeps its text twice on the disk: in the snapshot, and beside it.

| option | why not |
| --- | --- |
| Chunks of details, read when a sweep needs them | Every sweep touches nearly every leaf, so they would come back each time, on the loop. |
| References to rivals in an append-only file | It needs a compactor, and leaves the scenes, which change. |
| Fold all conflicts as crowded, for good | It loses their wordings. |

## One large document

This is the reasoning from before [early texts](early-texts.md).

The same design does not suit Peak. Each edit would be merged twice, a snapshot would hold a second whole text every 20 s, and a text with a cold history is not merged in parallel. So the peak of the heap would rise. That is reasoned, and was not run.

**Problem.** After 3.6 million edits of Peak a node's live heap should be 80 MB, and was 157 to 171. A site that returns over 5 MB/s should have its own copy in 3 s, and needs 9.

### Where the bytes are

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

### The roofline

| | with every detail on the disk | target |
| --- | --- | --- |
| live heap, MB | 47 + 31 = 78, between images | 80 |
| own copy at 5 MB/s, s | 0.8 to start, 2.0 for 10 MB, and about 0.3 to load: 3.1, with no other traffic | 3 |

So the whole design would reach the first target only at its best moments, and the second not quite.

### What stands in the way

[Shelved versions](shelved-versions.md) show how a text can leave chunks on the disk. That was cheap because old versions are seldom read, only in jobs, and never change. Details are none of those.

| | excerpts | settled rivals and scenes |
| --- | --- | --- |
| they change | never | a leaf's do whenever a sweep folds it, or it splits |
| a sweep reads them | each page once, on the loop | every scene, on the loop |
| a merge reads them | for retries, settlements and acceptances | for settlements |
| chunks of their own in today's image | possible: a part may have any number of pages | need a new layout, and so format 13 and a second codec |

So either sweeps and some merges learn to wait for the disk, or the loop reads it. A text that serves without its details must also hold back images, lists, and each merge that needs one.

### Options

| option | gain | verdict |
| --- | --- | --- |
| Excerpts alone as chunks | 9 MB of heap; a third of each image need not be written | The first step. It needs a job that opens a sweep's pages beforehand. |
| A plain read from the image's first 7 MB | the benchmark's own copy in about 3 s | No. [Another site](through-another-site.md) answers those reads after 1.1 s already. Edits and watches are what wait, and they need footprints. |
| Shelve the older half of the window | 16 MB of heap | No. Peak's bases are up to a minute old, and each edit would be merged twice. |
| The index without a thawed copy | about 9 MB of histories, while it runs | It must count at each edit's base, which only histories make quick. |
