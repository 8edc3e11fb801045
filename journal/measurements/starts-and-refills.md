# Starts at any age, and refilling a wiped site

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

**Problem.** In 0.1 a blank node took 12.8 s to acknowledge after 3,000,000 edits with UUIDs, a hundred documents restarted in 7 s and 1,436 MB, and a shard of over 1 GiB could never be refilled.
The engine that loads documents apart and copies them as chunks (2a2e7af) was built to cure that. It had been through the simulator, and had never been measured.

**How we measured.** `quillmesh bench starts` and `bench refill` (8c39162) run under Peak's load, with a watcher of every document at every site, and check every answer.
A start is timed from the launch of the process until that site has acknowledged a new edit in every document. The run's first edits are then sent again, and must be known as duplicates.
Memory is the kernel's high-water mark for the process. Unless a row says otherwise, all three nodes and the load shared one 8-core virtual machine, and the program was built without cgo.
Those machines differ in speed by up to a factor of two. Each figure is one run, and every run that is listed with a result passed its checks. *Before* is 2a2e7af, and *after* is 15e7d84.

## What is met, and what is not

This table is from before conflicts and history. With them, [the hundred documents miss both their targets by far](#a-hundred-documents-with-conflicts-and-history).

| target | result |
| --- | --- |
| A 5 GB shard is refilled, with no node over 1 GB | met, with `--memory 1GB` |
| The contract with 200 named versions is current in 3 s | met: 1.0 s |
| Starts within 3 s after 3,600,000 edits, with each form of ID, and after 36,000,000 UUIDs | met |
| The same with 100 documents | **not reliably.** Under load, a restart of all three on one machine took 2.6 to 3.7 s, and a blank node 1.9 to 4.1 s, or 3.7 s on separate machines |
| Those documents restart in 300 MB | met when nearly idle (282). **Under load it is missed: 284 to 335 for one node, and 329 to 381 when all restart. A blank node takes 413 to 484** |
| A node settles at most 150 MB above idle | **missed: 152 to 160**, and 215 with new writers. 0.1 had 144 on such a machine |
| Identical text within 3 s of a return, on separate machines | met, with the slack that 0.1 had |

## Starts after 3,600,000 edits

    quillmesh bench starts [--ids new-writers | --ids uuid | --documents 100]

| | | one restarts, s | all restart, s | blank, s | peak at a restart of all, MB | peak when blank, MB | above idle, MB | disk, bytes an edit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| counted IDs | before | 1.0, 1.0 | 1.5, 1.5 | 1.4, 1.6 | 199, 213 | 431, 463 | 167, 147 (read after 100 s, not 10) | 63, 64 |
| | after | 1.0, 1.0 | 1.6, 1.5 | 2.0, 1.9 | 152, 168 | 255, 260 | 160, 158 | 64, 62 |
| a new writer every five edits | before | 1.4 | 1.8 | 1.6 | 275 | 531 | 288 | 69 |
| | after | 1.2 | 2.0 | 2.3 | 191 | 331 | 215 | 70 |
| UUIDs | before | 1.0 | 2.4 | 1.3 | 202 | 520 | 166 | 154 |
| | after | 1.0 | 1.4 | 1.7 | 152 | 294 | 152 | 153 |
| 100 documents | before | 2.1, 2.4 | 3.4, 2.7 | 1.9, 2.0 | 687, 656 | 1,006, 1,044 | 693, 658 | 83, 84 |
| | after | 1.7 | 3.4 | 2.6 | 351 | 473 | 360 | 91 |
| | after, the worst of three rounds | 2.5 | 3.7 | 4.1 | 381 | 474 | 361 | 86 |
| | after, at 20 edits/s (`--rate 20`) | 1.4 | 2.2 | 1.9 | 282 | 414 | 360 | 82 |
| | nearly after, on three 4-core machines | 2.3 | 2.6 | 3.7 | 347 | 413 | 387 | 90 |

The disk now holds the whole history, which 0.1 did not keep. It had 20, 45 and 96 bytes an edit for the three forms of ID.
**With one document, a blank node became 0.3 to 0.7 s slower with our changes.** We did not trace that. The collector now runs more often while the heap is growing, which is the likely cause.
On separate machines a blank node has to fetch 90 MB of images, over a test network that carries a few hundred Mbit/s, and that grows with the documents in use.
With `GOMAXPROCS=32` on the same eight cores, and nearly the final build, a node settled 171 MB above idle. `bench catch-up` gave 153 for the final build and 144 for 0.1, with live heaps of 69 and 49 MB.

### 36,000,000 UUIDs

Three 8-core machines, with round trips of 80, 160 and 240 ms, each ran a node and a third of the load (`--from`). The build was from before our changes, since the ageing took 28 minutes.
One node restarted and acknowledged in 2.1 s, all three in 2.4 s, and a blank one in 2.5 s. The disk held 5.48 GB, or 150 bytes an edit.
The nodes had settled at 277 to 289 MB resident, and the blank one reached 987 MB, under the default budget, in the seven minutes that it took to copy the ledger. Every check passed.
A second run, with everything on one machine, had reached 31,000,000 edits after 38 minutes, and we stopped it. Its rate fell from about 20,000 edits/s to 10,000. Early in it, looking IDs up took a fifth of a node's time, and compaction a tenth.

## What we changed, and why

All of it came from profiles of the hundred documents.

| step | peak at a restart of all, MB | time, s | blank: peak, MB | time, s |
| --- | --- | --- | --- | --- |
| before | 687, 656 | 3.4, 2.7 | 1,006, 1,044 | 1.9, 2.0 |
| 1 and 2 | 484 | 2.7 | 1,019 | 1.9 |
| and 3 to 5 | 340 | 2.6 | 488 | 3.9 |
| and 6 | 329 | 2.7 | 484 | 2.8 |

1. **Old versions stayed in memory after a burst.** A text lets them go after a period that is counted in edits, and at 20 edits a second a period lasts two minutes. The images were from the burst too, so a start replayed edits with old bases, and decoded each archive to do so.
   A text now releases its old versions once none has been used for 15 s, and then gets a new image.
2. **A start passed for a load.** The collector's room follows the rate of allocation, and a start allocates much in two seconds, so it got 256 MB. The rate must now be sustained. The least room is a quarter of the live heap, where it was half.
3. **The first texts to be loaded wrote images at once**, which took 31% of the start's CPU. For 15 s after a load an image must now save four times as much replay, and few are written at a time.
   That exposed an image that a crash had orphaned, in `TestATextIsTheSameThroughSavesEvictionsAndRestarts`: it stayed until the next image. A load now has the next checkpoint remove it.
4. **Every shard kept up to 4,096 dedup records in memory**, which was 38 MB in all. A shard that is slow to fill a block now writes smaller ones.
5. **All of a blank node's shards decoded their backfill at once.** A reply of 4 MB takes about ten times that. They now take turns.
6. **Backfill competed with the texts of other shards.** Step 5 made that visible, as a blank start of 3.9 s. It now waits while any shard is fetching something urgent.

**Wrong guesses.** We thought that texts were loaded only after the view change, and began to load them for requests that come too early. A trace showed that watchers already start the loads during the replay of the log, so we dropped that unmeasured.
The three nodes are simply short of CPU then: replay took 1.4 core-seconds at each, decoding 0.9, and the collector 1.4. Freeing idle compressors was to take 8 MB off a settled node, and made no difference that we could see.

**What is left.** Of the 200 MB of live heap with 100 documents, 65 are the archives' snapshots, which could stay on the disk. With new writers, the table of authors keeps the size that the burst gave it, about 25 MB.
After a burst the runtime also keeps 22 MB of its own tables, and the heap's spans are only about two thirds full.

## Refilling

    quillmesh bench refill --node-flag=--memory=1GB
    quillmesh bench refill --megabytes 0 --named 200

The shard has 1,590 documents of 4 MiB of random characters, six bits each: 5 GB at the best possible compression, and 6.7 GB as it is stored. The site's connections are reset a third of the way through, and refused for 2 s.

| | contract current, s | all copied, s | sent, MB | peak of the refilled node, MB | peak of any node, filling and checking included, MB |
| --- | --- | --- | --- | --- | --- |
| 5 GB, before | 1.4 | 83 | 6,863 | 500 | 895 |
| 5 GB, nearly after | 1.3 | 80 | 6,778 | 398 | 761 |
| 200 named versions, before | 0.9 | 6.0 | 250 | 242 | 1,432 |
| 200 named versions, after | 1.0 | 6.0 | 244 | 130 | 1,384 |

Next to nothing was sent twice, and every text was equal at every site. The named versions ran with the default budget of 8 GiB, so the texts that the check read stayed in memory.

## Promise 2 on separate machines

Four clusters of 4-core machines ran side by side, at MTU 1500 and with round trips of 80, 160 and 240 ms. The farthest site was away for two to four minutes at Peak (`bench site-failure --site ...`).
The time runs from the first connection that got through after the heal, or from the launch of the process, until a client had read the whole text there, not stale and equal to another site's.

| seconds | 0.1 | the new engine, at several of the steps above |
| --- | --- | --- |
| cut off | 2.20, 2.55, 2.11, 2.51 | 2.13, 2.35, 2.38, 2.04, 2.32 |
| lost power | 2.54, 2.27 | 2.35, 2.12, 2.22, 2.57 |

So the extra round trip costs nothing that shows, and we changed nothing here. One traced return after a cut, in seconds from the heal:

| | |
| --- | --- |
| 0.40 | the first link is up |
| 0.57 | the first probe is answered, and a snapshot is asked for |
| 1.00 | the snapshot, of 125 kB, is here. It is installed in 13 ms |
| 1.78 | the view change is done |
| 1.80 | the last of 7.2 MB of chunks is here, in the shadow of the view change |
| 2.08 | the text is loaded: 0.24 s to decode it, and 0.05 to replay 3,486 edits |
| 2.35 | the client has read 3 MB |

The longest replay that we saw was 17,278 edits, in 0.12 s.

## A start that passed for starvation

A later run of `bench starts --documents 100` had a blank node peak at 1,118 MB, where the table above has 413 to 484. A [starved node](../decisions/starved-nodes.md) had since been allowed four times its live heap, and a start is short of CPU.
For its first 15 s, a node's heap now gets that extra room only up to 240 MB.

| | one restarts, s; MB | all restart, s; MB | blank, s; MB |
| --- | --- | --- | --- |
| before | 1.6; 320 | 3.2; 399 | 2.6; 1,118 |
| after, the worse of two rounds | 1.9; 317 | 3.5; 358 | 4.2; 518 |
| the same on another machine | 1.8; 305 | 3.2; 356 | 2.8; 503 |

So the memory is back near what it was, a blank start may be slower for it, and **the targets of 300 MB and 3 s are still missed**.
Of 190 MB of live heap after a restart, a heap profile has about 50 in the byte slices that we take for the texts' encoded old versions, and no other part above 15. Leaving those on the disk is still the one large saving.

## A hundred documents, with conflicts and history

`quillmesh bench starts --documents 100 --rounds 3`, on a quiet machine of 8 cores. Every run passed its checks. The memory is the highest of a run's three rounds.

| | one restarts, s; MB | all restart, s; MB | blank, s; MB | above idle, MB | peak while ageing, MB | disk, bytes an edit |
| --- | --- | --- | --- | --- | --- | --- |
| 608a663 | 2.9, 2.9, 3.0; 933 | 6.0, 6.0, 6.4; 1,077 | 6.0, 5.5, 6.5; 1,302 | 1,462 | 4,070 | 180 |
| the same again, while we took and read profiles there | 2.5, 2.9, 6.4; 910 | 4.7, 5.7, 5.5; 1,025 | 3.5, 4.8, 4.3; 1,259 | 1,464 | 4,975 | 186 |
| with the leak below mended (5f69487) | 2.5, 2.5, 2.4; 926 | 5.3, 5.7, 5.3; 1,039 | 5.2, 4.6, 5.5; 1,274 | 1,220 | 4,032 | 192 |

**Restarting all three, or a blank node, now takes nearly twice the 3 s, and over three times the 300 MB.** Most of what the new engine had gained on 0.1 (7 s and 1,436 MB) is gone.
These nodes had the default budget, which is a share of a machine with 32 GB.

After a restart of all, a node's live heap was 696 MB. Byte slices, which we take for the encoded old versions, were 254 MB of it, where they had been 50.
The claims of [conflicts](../decisions/conflicts.md) were 111 MB, and rows unpacked from the images 60. A document of 30 KB has had 36,000 edits on bases up to a minute old here, and nobody settles its conflicts.
So we put the loss down to conflicts, though we did not run a build without them. It is not mended.

Before the restarts, 478 MB of a live heap of 912 had been allocated by the history's index, and 140 MB of that were blocks that were already on the disk.
The keeper remembered how far an index had come by a pointer to one field of the last job, and so kept the whole job: its blocks, its batch, and a second text that the budget had been told was gone. It now copies the field (5f69487).
