# Lighter scenes and quicker images

Status: stands, but for the image's new layout: see [what landed](#what-landed).

**Problem.** At Peak a node's heap should be 50 MB, and the contract's image 7. After 1.3 million edits the engine alone had 82 and 26, and a profile gave half of its time to writing images.

**Decision.** A leaf keeps its [scene](wordings.md) as bytes, with only the places apart. An image copies those bytes after the leaf's rivals, whose IDs, bases and words they repeat.
Words that every image compresses again get zstd's fastest level. Pages of excerpts, which are compressed once, keep the default. **Both targets are still missed.**

## What landed

The prototype changed the layout of an image of format 4, which had not been released when it was written. It has been since, and a node of 0.3 must read what we send it.
So an image keeps its own parts for scenes, and unpacks each leaf's to write them. A new layout behind format 13 would save about 1 MB of 26, and need a second codec for ever. We did not build it.

| `check/engine -after 600`, 1.2 million edits, side by side on crowded cores, once | before | landed |
| --- | --- | --- |
| heap; image, MB | 84.9; 26.4 | 73.1; 26.8 |
| all; images, µs an edit | 47.0; 23.0 | 31.5; 13.6 |
| the same after 298,000 edits | 28.3; 9.8 | 26.2; 8.7 |
| counted for each edit, without images: allocations; statements | 7.4; 8,821 | 6.2; 9,037 |

Both gave one checksum. The times differ by more than the change explains, so trust the heap and the counts. The rest of this entry describes the prototype.

## What each gained

`go run ./internal/check/engine`, at idle priority on a full machine. The three builds ran side by side, three times, for 694,000 edits, and gave one checksum. Hot was not run.

| | before | scenes as bytes | and the fastest level |
| --- | --- | --- | --- |
| all, µs an edit | 36.0, 48.4, 50.2 | 29.4, 41.3, 48.6 | 28.2, 38.7, 43.1 |
| of that, images | 14.0, 17.3, 17.3 | 9.3, 14.2, 15.7 | 8.1, 10.9, 12.5 |
| of that, purging | 7.7, 11.3, 11.7 | 8.8, 10.7, 10.6 | 7.9, 11.4, 11.1 |
| heap; image, MB | 70.4; 23.3 | 62.2; 22.5 | 62.2; 22.8 |
| the same after 1.3 million edits, once | 82.4; 26.3 | 70.3; 25.5 | image 25.7 |

In single runs, that last image decoded in 376 ms for 521, and writing it made 25 MB of garbage for 73. Both builds list the same 10,722 conflicts from it, with the same wordings.

A sweep now unpacks and packs each scene. So without images, an edit runs 2.5% more statements, and makes 16% fewer allocations.
Two effects on real nodes are not measured. A lighter text gets its next image sooner. And Peak's image has 64 parts for 81, which is just where `WriteTo` changes from one core to several.

## What the image holds

| after 1.3 million edits | MB |
| --- | --- |
| excerpts of the window's patches: words; all else | 5.1; 3.8 |
| settled rivals, brackets and scenes | 6.8 |
| live text; deleted text; segments | 1.1; 1.5; 2.1 |
| edits' keys, which are random | 2.4 |
| marks and records | 2.6 |

## Options that lost

| option | gain | why not |
| --- | --- | --- |
| Read an excerpt's inserted words from the text | 1.6 MB of heap and image, measured by leaving them out | A sweep packs a crowded conflict at its end, when its earlier leaves are purged. It would have to read back every patch's words first. |
| Its deleted words too | 5.4 in all, likewise | By the time a patch settles, an earlier rival's deletion of the same words may be purged. |
| Settled rivals in the columns of an excerpt page | 1.0 of image, measured | Each image and each load would transcode 75,000 rows. |
| Prefetch a deleter's record while finding the span | about 3% of merging at 12,000/s, by one profile | That is within the noise. |
| Size an image's buffers beforehand | 4 of its 25 MB of garbage | It is too little for three guesses at sizes. |

## What is left

No function but zstd's has over 6% of the time now. Merging has 38%, images 31% and purging 25%.

No coding reaches 7 MB: with no excerpt, rival or scene at all, the image has 9.7. So [fetching those later](conflict-marks.md#what-the-bytes-are) would save a returning site about 0.6 s at 25 MB/s, and still miss the target.
It is also harder than we had thought. Merging a settlement reads its conflict's rivals and scene (`spansClosedBy`), and an acceptance reads excerpts, so either would stop the document until the chunks came.
Both targets need the window out of the image, and mostly out of the heap, which is the design with ranks.
