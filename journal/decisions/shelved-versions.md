# Old versions stay on the disk when memory is short

Status: stands. It extends [the cold history](text-archive.md).

**Problem.** Each edit left 240 bytes in its document for as long as the version before it was usable, which is 250,000 edits or seven days. That suits one contract, and not a thousand.
With `--memory 1GiB`, 12,500 edits/s in 1,000 documents of 10 KB filled the texts' share in 90 s. The texts then took turns in it, and the rate fell to 2,000. No benchmark ran long enough to show that.
The load sends batches of 20 from 150 connections, with 150 new writers every 15 s.

**Decision.** Keep the contract's window. A text keeps in memory only the versions that were used lately, and the rest lie in its image on the disk.

- The cold history already had the means: a snapshot, a log of the edits since, and a text that is purged far past its watermark. Now its owner can ask for one (`KeepInMemoryFrom`).
- **The snapshot and the log are chunks of the image.** The text keeps only their names. Its next image takes them over, and adds one frame of zstd to the log. The image's checksum is joined from theirs.
- **The image's bytes mean what they did.** A manifest's chunks may have any sizes, and a column may be several frames. So there is no new format, and copying, backups, damage and erasure needed no new code.
- **Pressure sets the time.** A version stays for 2 minutes after its last use while the share is half full, and half as long for each further eighth. Below a quarter nothing moves. So steady work finds its level, and a node with room pays nothing.
  A document whose old versions are asked for keeps them twice as long each time, up to four times.

## Both designs

The other design cuts the window to two minutes while memory is short ([its patch](shelved-versions-short-window.patch)). The three builds ran side by side, once, each on ten cores of a quiet machine of 32, with three nodes and the load.
Each cell has edits/s, and the texts' MB out of 281.

| after | before | a short window | on the disk, first form |
| --- | --- | --- | --- |
| 15 s | 12,237; 64 | 12,184; 63 | 12,533; 59 |
| 75 s | 12,649; 244 | 12,542; 244 | 12,253; 210 |
| 105 s | 6,140; 281 | 6,287; 281 | 12,223; 213 |
| 165 s | 2,283; 278 | 2,242; 275 | 11,760; 225 |
| 225 s | 2,017; 281 | 2,216; 268 | 11,175; 243 |
| then: p50, ms; a node's CPU for each edit, µs | 1,492; 2,070 | 1,332; 1,890 | 194; 240 |

**The short window does not save this load at all.** Two minutes of it are 360 MB, and once texts take turns they are seldom in memory long enough to be purged. It would also have broken a promise.
Before any text is shelved, an edit costs 180 µs there, and the loop is nearly full. So the first form's extra sweeps showed as waiting, and its level was still rising. The next section is what we did about that.

## What is left of a text

One such document by itself, on virtual time, after 20,000 edits. With every version it would weigh about 5 MB.

| KB | first form | with a full share |
| --- | --- | --- |
| conflicts that nobody settles | 88 | 79 |
| authors, of whom 800 to 900 have text | 58 | 49 |
| the log since the last image | 58 | 17 |
| text and segments | 38 | 34 |
| recent edits' records and excerpts | 41 | 18 |
| all | 293 | 205 |
| sweeps; images, µs an edit | 14; 9 | 23; 29 |

A sweep or an image reads the whole text, so each must free a quarter of its weight. Above seven eighths of the share a tenth is enough. The level still rises slowly here, since this load's texts grow: two who replace the same words leave both wordings.

Three such documents without conflicts ran for eight hours of virtual time, and 360,000 edits each, in 280 KB each. No text left memory, and each half hour's highest level was between 205 and 212 KB.
By then the window was full, an image was 14 to 16 MB in about 20 chunks, and the oldest base took 1.0 s. All work on the text took about 40 µs an edit at first, and 120 with a full window, on crowded cores: **snapshots then cost more than the merging.**

With one node of 0.3.1 beside two of this build, that node was wiped and refilled from shelved images. All three gave the same old version, merged an edit on it alike, and listed the same conflicts.
`check/residue` found a deleted phrase in the store before its document was erased, and not after.

## The rest of the node is not flat

A fifth of that load, with `--memory 256MiB`, ran for 14 minutes on four crowded cores. The texts stayed between 42 and 49 MB of 55 from the fourth minute on, and 23 old versions read as they had, in 50 to 1,500 ms.
**But after five minutes the rate fell from 2,500 edits/s to about 800.** Tests had begun on the same cores, and the collector was taking half of the node's time, with 138 MB live.
Of that, 19 MB were the pool's draws, which get rows for each new writer and keep them for days. Slow answers also made more conflicts, whose scenes had 19 MB. An earlier run, at 430 MiB and twice the load, fell likewise, and was not profiled.
With the cores nearly to itself, the last form took 3,000 edits/s in 400 documents at 430 MiB for ten minutes, with no refusal. Rounds of 15 s had 2,485 to 3,090 edits/s.
Without shelving its 106 MB would have filled in under four minutes. The texts had 63 MB after two, and 92 at the end, so they had not levelled off: by itself, such a text gains conflicts for about 4,000 edits.
The last form was not timed on the quiet machine. **The whole load has not been run for 30 minutes.** [An independent check](../measurements/check-of-shelved-versions.md) found that the draws stop at 16 MB a day, and that it is the conflicts which go on growing.

## Wrong guesses

- **"Authors that nothing uses stay in the table."** They do not: a name has always gone with its last stored character. They were kept by deleted text in the window, and they were heavy. Two maps of names were 45 MB of 219.
  One table of IDs and hashes has taken their place, at 11 to 21 bytes an author for about 70. It finds every author, where the maps found only the last 8,000.
- **Pages of 512 records** were dropped only whole, and allocated whole. For a window of 200 edits that was 20 MB of 219.
- **The first images all fell due together.** They ran as jobs without a limit, each with compressors of its own, and the node stood still for 8 s. They now share the cores and the compressors.
  Snapshots fall due together too, so an image does without one while others have the memory, until it is overdue.
- **An image could be begun before the text had heard of the last,** and so drop chunks that the text went on to name. We found that by reading. Freezing a text now takes up the last image first.
  Likewise a text that was loaded while an image was being written named chunks of the one before. It was then fetched again, with no wrong answer. A load now waits for the image.
- **A base that had only just left memory pushed other texts out,** since all versions come back together, and counted until a sweep had passed. The job that decodes them now purges too, and takes its memory from the jobs' share.

## Options that were not built

| option | why not |
| --- | --- |
| Replay old versions from the history's segments, which are on the disk anyway | A site that has just had a snapshot lacks them, and history can be lost or expire. An edit on an old base from another site could then not be merged. |
| Keep whole images, and purge only in memory | Each image would decode and write the whole window. |
| No snapshots: an old short image, and a replay of all since | It saves 19 to 80 µs an edit, but an old base would wait 3 to 5 s. |
| A snapshot whenever the log is an eighth of the window, as before | Every edit is then merged twice from the start. Now that begins after about 40,000 edits. |

## What it costs

- An old base or an old read waits for the snapshot to be decoded and the log merged: 10 to 17 µs for each edit since the snapshot, and about a second at most. A document that would weigh over 128 MB whole is not shelved.
- **An image writes what has changed, and the recent text.** A byte of the log is written again only when its chunk grows by half. A snapshot costs the whole window, once in 30,000 to 55,000 edits.
- A load still reads every chunk, for the checksum, though it keeps none.
- If many documents get old bases at once, as when a site's clients retry after an outage with memory full, each pays that second, and they queue. That time is charged to no writer.
- Damage to a shelved chunk has the text fetched from another site, even if it is in memory.
- A reader who began before a text was unloaded can find its chunks gone, and gets 503. One who began before a new snapshot keeps their bytes.
- The history's index decodes the old versions when it is behind them. It now [reads them before they go](stopovers.md#the-historys-index).
