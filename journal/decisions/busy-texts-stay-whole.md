# A busy text stays whole while memory is plentiful

Status: stands. It limits [the cold history](text-archive.md).

**Problem.** [On twelve machines](../measurements/firm-for-ten-minutes.md) a node went from 4.0 cores to 5.3 in seven minutes. Images took 9.5% of all CPU and the history's index 5%, mostly in decoding shelved versions and merging their edits again.
The texts' share of memory was 13% used. A short text shelves by itself after 4,096 edits, so the node was saving memory that it did not need.

**Decision.** A text that gets 128 edits a second, while the share is under a quarter full, starts no cold history (`document/busy_text.go`). Its images are whole, and the index finds every version in memory.
That ends when it has had under 1,024 edits in 30 s, when the share is half full, or when [short memory](shelved-versions.md) would shelve it anyway. No format changes.

## What it gains

Both builds ran at once on the same four crowded cores, once. The profiles are of one node, 25 s each.

    quillmesh-lab bench firm --scale 0.001 --rate 3000 --batch 10ms --nodes 1 --duration 130s --node-flag=--memory=8GiB --seed 1

| before; after | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| all CPU, s | 11.5; 12.4 | 12.7; 12.8 | 12.8; 11.9 | 14.6; 12.0 | 12.9; 12.3 |
| decoding cold histories | 0; 0 | 0; 0 | 0.8; 0 | 2.4; 0 | 0.9; 0.1 |
| images | 0.3; 0.2 | 0.6; 0.5 | 0.6; 0.3 | 0.9; 0.6 | 0.7; 0.8 |
| the index | 1.0; 1.3 | 2.0; 1.2 | 1.7; 0.4 | 3.0; 0.4 | 2.2; 1.3 |
| the texts, MB | 24; 20 | 35; 32 | 64; 43 | 53; 53 | 95; 64 |

Both passed every check. Over the run a node took 0.55 to 0.57 cores before, and 0.52 to 0.53 after. The index is put off while a node is busy, so some of its fall is only later work.
Shelving did not even save memory here, since each decoding counts as a copy. Most of the decodings in this run were the index's: on full cores it falls behind, [whatever its rank](stopovers.md#the-historys-index).

With the first form, one text alone, over 320,000 edits, took 53 to 79 µs an edit with a cold history and 26 to 39 whole. It weighed 10 MB and 53.

## What it costs

- **A whole image grows with the window,** until that is full at 250,000 edits. So the cost of images still rises at first.
- A node that restarts loads a busy text whole: about 0.1 s for a full window, and not 0.03.
- Calmer texts still shelve, and merge their edits twice from about their 50,000th. At 50,000 edits/s about 40 of Firm's documents are busy, and they have 44% of the edits (reasoned from Zipf's law).
- A text that has shelved stays so when it gets busy.

## Two later corrections

- **The calm waits until every site has been back for 30 s.** All the busy texts calm down together, and their images and sweeps came as a site was returning. In `TestAResetDuringAReturnCostsLittle` the return that fell 30 to 37 s after the last edits took 3.6 s, and the others 1.8 to 2.3. While a site is away, only short memory now shelves such a text.
- **A burst of under 7.5 s never shelved,** since the spell at the calm's start held its first version. `TestAReadOfAnOldVersionCountsInTheBudget` now waits for the calm on real nodes, where it used to restart one.

## Options

| option | why not |
| --- | --- |
| Never shelve while there is room | A hundred calm documents would restart in 1.4 GB again, where the aim is 300 MB. |
| Bring a busy text's versions back | Its edits would wait up to a second. |
| End it after 3 s without an edit, as for the last image | That was the first form. One change of view would have shelved every busy text for good. |
| Rarer snapshots | Each edit is merged twice however rare they are, and an old base waits longer. |
| Leave the excerpts of a decoded text uncompressed | Tried. The texts came back heavier, and `TestOldBasesInEveryDocumentAtOncePushNoTextOut` had 11 loads. |
