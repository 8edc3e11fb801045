# Old versions stay encoded until they are needed

Status: stands. The snapshot and the log now [stay on the disk](shelved-versions.md), and every name is indexed.

**Problem.** A hundred documents of 30 KB, with 36,000 edits each, left a node at 1,436 MB after a restart. The target is 300 MB.
Every one of those edits is inside its document's window, so every version must stay usable.

All figures are from a shared machine with a load average of 30 to 100 on 32 cores. Sizes are reliable, and times are rough.
`go test ./internal/core/text -run '^$' -bench 'ShortDocument|PeakNewAuthors|DeleteAgain' -benchtime 1x` repeats most of them.

## Where the bytes were

We expected slack in leaves and pools. There was only 6% of it. One such document held 3.1 MB, which is 86 bytes an edit, so the hundred texts alone exceeded the target.

| part | KB |
| --- | --- |
| the live text | 30 |
| deleted text, and origins | 745 |
| segments, tables of dots and leaf headers | 850 |
| histories | 940 |
| a record for each edit | 470 |
| all of it, encoded | 775 |

## Options

Only the last was built. The others fell short on the arithmetic of that table.

1. *Build old histories lazily.* That leaves 2.2 MB a document, or 220 MB of live heap before the collector's room.
2. *Compress each cold leaf.* A leaf has 45 live characters, so edits and whole reads touch all leaves all the time.
3. *Keep only a log of edits from the horizon.* It is nearly as small as the image, but replaying costs 6 µs an edit, where decoding costs 0.8.
4. *Splice an old image and a recent one together.* It needs no replay, but it would have to restore the origins that purging renamed. That is a second merge rule to prove.
5. **An encoded snapshot, a short log of the edits since, and a document that is purged far past its true horizon.** Bringing old versions back is `Decode` and then `Apply`, which the model checks already.

The package has no clock and no lasting goroutine, and a snapshot takes tens of milliseconds. So `Encode` makes it, which runs apart from the edits already, and the next `Tidy` picks it up.
A running document lets go only of versions that nobody has used for a sixteenth of the window (2,048 edits at least). An image always has only the recent ones outside its snapshot.

We first let `Passages` decode the snapshot for its overlap marks, which lapse only at the true horizon. But an open editor asks for passages twice a second. So the marks are kept apart, as ranges of the oldest text in memory (40 KB).

| one document, with a checkpoint every 1,000 edits | 36,000 edits: before | after | 250,000 edits: before | after |
| --- | --- | --- | --- | --- |
| heap while running, MB | 3.2 | 1.5 | 21.9 | 9.2 |
| heap after decoding, MB | 3.2 | 1.3 | 21.8 | 8.9 |
| decoding, ms | 29 | 5 | 113 | 26 |
| decoding, and then using the oldest version, ms | 24 | 37 | 114 | 280 |
| image, MB | 0.78 | 0.88 | 5.5 | 6.3 |
| a checkpoint, mean ms | 15 | 27 | 37 | 40 |

**Limits.** A document whose bases really are old holds everything, and the snapshot besides. That includes one that replays such edits at a start.
The 3 MB contract gets no archive: it is not mostly history, and its bases span half the window. Nor does a document of over 32 MB, so that bringing versions back stays under a second.
A decoded archive is trusted on its checksum. One that was forged with a valid checksum causes a panic when it is first needed, after which [its image is made again](../bugs/0.2/known-45.md).

## Names

Our guess was that the text kept names for ever. It did not: a name already went with its last stored character. But the map from names to IDs never shrank, and was rebuilt at every load.
Now only the most recent 8,000 to 16,000 names are indexed. An author who returns later gets a second ID, which no reader can see.

| the contract, with a new name every five edits | 1,200,000 edits | 3,600,000 | 7,200,000 |
| --- | --- | --- | --- |
| heap before, MB | 47.7 | 58.8 | not run |
| heap after, MB | 38.5 | 40.3 | 40.8 |
| image after, MB | 8.6 | 8.9 | 8.9 |

## Smaller changes

- **Records after a burst.** They are dropped one sweep late, and no second sweep came until the horizon moved again. After a window of 1,500,000 edits shrank to 250,000, the heap was 42 MB; it is now 27.
  The spans in use only fell from 118 MB to 101, so most of what a burst leaves is still fragmentation. **That is not cured.**
- **Decoding the contract** checks leaves on several cores, and finds dots by hash: 146 ms to 103 on six cores, and 18% less CPU. The rest of its profile is flat.
- **Deleting 1,200,000 deleted segments again** took 43 ms, and takes 1.3. A leaf remembers the sites whose deletions can change nothing in it. Each site's first two such deletions still walk everything.
  So does any deletion in a leaf that has live text, or whose first deleter could still get an overlap mark. A client can arrange either, so work must still be priced by measured time.
- **`Weight`** is an estimate that is corrected by a walk over the leaves whenever it has grown by an eighth. Its test found that after a dense edit, a cached layout kept the old leaves alive: 3.7 MB for a document of 2.1.
- **The merge's speed** at Peak, in CPU time over 14 paired runs: `Apply` is unchanged (7.0 and 7.1 µs, p=0.29). `ApplyAll` went from 6.1 to 6.6 µs (p=0.008). Checking that edits fit is a small part of that in the profile, and we did not find the rest.
