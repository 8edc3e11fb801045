# Conflicts as marks

Status: stands.

**Problem.** [Claims](conflicts.md) are two thirds of a busy text's memory and three quarters of its image. One search among them, for patches that cover a place, grows with the rate, and is why one document collapses near 12,000 edits a second.
The design's prototype kept a bit on characters instead, but only on top of *ranks*: a character's index among all that were ever inserted. Its rule differed from ours on 0.4% of characters, and had no settling, copies or old versions.

**Decision.** Marks need no ranks, and no second look. They are made at merge time, exactly, by the rule below. That ends the collapse.
**It does little for Peak, and nothing for the image,** since most of both is the words that conflicts quote: see [what it gained](#what-it-gained).

## The rule

A patch's *span* is the gaps between its two neighbours in its base. Two patches are rivals if neither's base has the other and their spans share a gap. If they have one author, both must replace a same character.
That one sentence takes the place of three ways to meet, and of the exception for patches that are born in conflict. It is symmetric, so the order of arrival cannot matter.
It lists a little more: a patch inside words that another patch's span has, though that one never saw them.

It lost on paper before, because each of k inserts at one place covers all the others. The cure is that nearly all of a crowd need not be found again:

1. Each patch marks its span, and can be found there until it has settled.
2. It is *born* in conflict if its site had seen one of its rivals. Every version that has it then has it in conflict.
3. A patch that is not born is told of later rivals, and keeps the first from each site. Once every site has seen one, it need be told no more.
4. Two born patches never look at each other.
5. A settlement closes the marks that its base lists, and is the rival of any author's.
6. A new character's gaps inherit what the gap had that it splits.
7. A run of purged characters leaves one fence, and the gaps after that pool what they have.

The first model also had two *stamps* for each site in every gap, a bit in each entry, and born marks that left early. A born patch's ends must stay anyway, to bound its conflict. So all three went.

## How it is built

| | |
| --- | --- |
| a long span | It takes five marks at most: in the leaf of each end, in their blocks for the leaves between, and in the document for the blocks between. A search looks at the three lists over its own start, and then for spans that open within it. Images have only the leaves' marks. |
| a crowd | Marks of one shape are piled. Blocks know their newest patch, their newest that is not born, and their newest by another author. |
| one author | A character says who deleted it, but leaves out an edit whose site had seen it deleted. That matters only if the earlier deleter is the same author's plain deletion. Just then the patch marks those very characters. |
| settled marks | They fold into brackets and [scenes](wordings.md), as claims did. Any bounded list needs some such step, so that code stays. |
| details | Each patch in the window still has an excerpt in compressed pages, which were the patch log. Its record went from 36 bytes to 16. |
| old images | One reader makes marks of a patch's first and last claims. |
| old entries | A site may replay what another has in an image, so two patches of format 11 keep their narrower rule. It is a filter on what the search finds. |

## What it gained

`go run ./internal/check/engine`, on one core of a machine with a load average of about 30. Release 0.2 ran the same program, with its history's second text added. Each pair of texts had the same checksum.
The history's present indexing is left out, which flatters the new build. Rows without a range are single runs, and one build varied by 25%.

| | 0.2: µs an edit | now | 0.2: heap; image, MB | now |
| --- | --- | --- | --- | --- |
| 2,000/s, three alternating runs | 57 to 65 | 41 to 49 | 110; 22.9 | 71; 23.4 |
| the same, after 3.6 million edits | | 33 | | 84; 27.6 |
| 50,000/s | 228 | 37 | 2,873; 574 | 1,194; 435 |
| 2,000/s, one author and a rare guest | 140 | 49 | 98; 18.1 | **152; 35.3** |
| one author, at 2,000/s and at 50,000 | | 64 and 67 | | |
| 400 in one sentence, likewise (the second for 77 s) | | 17 and 14 | | |

**The cost is flat with the rate. The other targets are missed:** Peak is 1.4 times cheaper and not 2.5, Hot 6 times and not 8, and the heap and the image are far above 50 and 7 MB.
At Peak an image is now 17 µs of an edit, and three quarters of it is for conflicts. The row in bold is the price of scenes and of conflicts with oneself: one author's conflict is crowded only at 1,000 edits.

| each change by itself | gain |
| --- | --- |
| marks for claims | 16,189 statements an edit to 11,933; merging at 50,000/s from 165 µs to 39 |
| asking a deleter's name before its patch, keeping a batch's layouts, and passing over told patches | 39 µs to 28. They were not timed apart. |
| passing over told patches, and a retry's reading only the bases that could have it | 65 µs to 36, in a clause that has just turned hot |
| sweeping half as often | purging at Peak from 14 µs to 8, for a window that is 3% longer on average |
| zstd's fastest level, **not kept** | about 4 µs at Peak, for an image that is larger by about 1.5 MB |

## How we know

[`check/model/marks`](../../internal/check/model/footprints) plays three sites against an oracle that compares every pair of patches by characters that are never purged. 4,000 random histories pass, and so does every history of three entries on one character (153,640 states).
Without any one of eight parts of the rule, a history fails. Our first draft had no fence: a span that opened after a purged character took in words that were inserted before it.

`TestAgreesWithModel` does the same for the real text, with several patches, copies, settlements, half-done sweeps, restarts and entries of format 11. Release 0.2 wrote images in the middle of 1,200 random histories.
Each opens with the list that it had, and has that release's list after its next edits too. Twenty are kept as a test.

| what went wrong | found by |
| --- | --- |
| A run of keys all close at one neighbour, and each split copied their marks to the new leaf: 1,500 bytes a key after 20,000. Splits now pile them. | the test of a document's weight |
| A site that had logged nothing seemed to have seen everything, once dots had wrapped. | the random histories |
| The old rule opened a page of excerpts for each patch that it met, and an old entry took 480 µs. | the benchmark, with old entries |

## Options that lost

| option | why not |
| --- | --- |
| Find rivals by their segments, and keep nothing | A segment records one deletion from each site, and says nothing of how far its patch reached. The earlier patch's span could not be marked. |
| Keep only two ends for each patch, and sweep for overlaps when somebody asks | Merging is then free, but an acknowledgement's `overlap`, a settlement and every read of passages would each need that sweep. |
| A mark in every leaf of a span | A key beside a large deletion, or in a crowd, would touch thousands of leaves. |
| Keep no quotes, and purge only what every unsettled base lacks | The window would be half as long again, which weighs about what the quotes do. |
| A second look, once all three sites have an edit | One version would have two lists, before it and after. |
| Ranks | They make images small. They do not relate two patches with different bases, any more than offsets do, without every edit between. |

## What the bytes are

Single runs of `check/engine`, with a heap profile and each part of the image encoded by itself. A heap's rows are the engine's own weights, and the last is what remains. "One author" has a guest for one edit in 5,000.

| MB: heap; image | Peak, 3.6 million edits | one author, 1.2 million | the same, [counting writers](wordings.md#agents-that-share-a-name) |
| --- | --- | --- | --- |
| scenes | 17.9; 2.8 | 124.0; 16.6 | 20.0; 2.6 |
| settled rivals' rows, and their brackets | 16.4; 7.3 | 48.0; 13.2 | 11.7; 4.3 |
| excerpts of the window's 300,000 patches | 9.1; 9.0 | 9.5; 9.2 | 9.5; 9.2 |
| their marks and records | 9.5; 2.5 | 9.8; 2.2 | 9.6; 2.1 |
| text, segments and old versions | 33.6; 7.2 | 29.3; 6.4 | 31.5; 6.2 |
| all | 86.5; 28.8 | 220.6; 47.6 | 82.3; 24.4 |

**The heap and the image need different cures.** Peak's scenes hold 1.2 MB of words in 18 MB of pointers. Its image is 16 MB of rows that the log has too.
Of the settled rows, 9.7 MB are those of crowded conflicts. Even with no conflict at all, the image would only just meet 7 MB.

We recommend these steps, in order. None is built, and the gains are estimates.

| step | heap | image | note |
| --- | --- | --- | --- |
| Write excerpt pages and packed rivals as chunks beside the image, which a returning site fetches after it serves | none, until they are read from disk | 16 less before serving | Full pages never change, so each is written once. A merge needs only a patch's base, for retries: keep that column in the image. Sweeps and lists wait for the chunks. They belong to the document, so they outlive expiry. |
| Keep a leaf's scene as the bytes that its codec makes, with only the slots apart | 12 less | none | A sweep already writes a whole scene anew. |
| Let a rival with a scene keep no row but its ID and stamp | 2 less | 1.5 less | Not worth it: [its quote](wordings.md#bystanders) is now a fact of its own. |

Chunks need nothing from the history, which is why we prefer them to what follows. `flood-1` is the window's marks and excerpts, and stays until those leave the heap.

## Details from the log

An entry now has what it deleted, so a mark could keep only its latest 20 dots, and read `rivals` and `original` from the log. That is the only way that we see to an image of 7 MB. It has three prices, none yet paid:
a page of conflicts would read most of a busy document's segments; a refilled site would answer 503 until it has them; and expiry would have to keep the entries that open conflicts name.
`wordings` cannot come from the log without a replay, so a conflict that is not crowded keeps [its scene](wordings.md). A scene has all its words, so only crowded conflicts would need the log.

## On real nodes

Three alternate runs of 20 s on 32 quiet cores, with every answer checked. The new build also has [no second text](history-from-the-text.md), and the two gains were not timed apart here.

| acknowledged, p99 above the floor, ms | 7c3e0590 | b8da207a |
| --- | --- | --- |
| Peak | 10.4, 9.9, 8.1 | 7.2, 7.8, 7.4 |
| Hot at 8,000 edits/s | 143, 38, 34 | 16.3, 16.1, 16.3 |
| the same for 150 s, once | | 17.5 |

## From the work that was held back

These lines were written for [that patch](held-back.md), and describe it, not the product.

Scenes have since been [kept as bytes](lighter-images.md). These steps are not built, and their gains are estimates.
| Write excerpt pages and packed rivals as chunks beside the image, which a returning site fetches after it serves | none, until they are read from disk | 16 less before serving | Full pages never change, so each is written once. Sweeps, lists and [some merges](lighter-images.md#what-is-left) wait for the chunks. They belong to the document, so they outlive expiry. |
