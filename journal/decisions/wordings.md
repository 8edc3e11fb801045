# Each side's whole wording

Status: stands.

**Problem.** Two people retyped "30" as "45" and "60". Only their first keys were rivals, so the editor offered "4" and "6". It pieced wordings together from the rivals' words, and gave up where those did not say enough.
A conflict must give its whole range as each side wrote it, and one version must have one list at every site, however long ago the conflict arose.

## Options

| option | verdict |
| --- | --- |
| Align the rivals' deleted words, by offset or by matching | Offsets agree only on one base, and matching guesses in "a fee, a fee". Keys that follow a rival are no rivals, and are not recorded at all. It is kept for crowded conflicts, where it says `cut` when in doubt. |
| Take a side's living characters, by author | It is free, but wrong once somebody deletes the garble by hand, and for two runs of one author. |
| Replay the log when somebody asks | Seconds for each conflict of a busy document, and nothing after expiry. |
| Work them out as strings just before a sweep | A later rival can widen the range, and sites that had swept at different times would then differ. |
| **Keep who inserted and deleted each character, where a conflict is open** | Chosen. One reading serves the window and what is kept of it, so sweeping cannot change an answer. |

A leaf's *scene* has its rivals' ends, the inserters of its settled characters, and the purged words that a wording could show. A conflict is *crowded* beyond 8 authors, 1,000 edits or 8 MiB, and then has none.
Those counts only grow, so a sweep that has seen enough of them may drop the scene, and a site that has not swept comes to the same answer.

## What it costs

`BenchmarkPeak`'s edits, 900,000 of them. These are single runs on a loaded machine, so times are shares of the processor's time for `Apply` in the same run. Nearly all of Peak's text is in conflict. A document with none pays four bytes for each patch in its window.

| | no scenes | first draft | as built | with at most 4 authors |
| --- | --- | --- | --- | --- |
| sweeping, against merging | 0.30 | 1.69 | 0.61 | 0.62 |
| heap, MB | 76 | 97 | 93 | 86 |
| image, MB | 23.0 | 25.8 | 25.3 | 24.4 |
| garbage, bytes an edit | 1,164 | 11,516 | 2,690 | 2,166 |

**So at Peak the engine does about a quarter more work, all of it in sweeps, and holds 17 MB more.** We took that for right answers. [Marks](conflict-marks.md) have since won the memory back.

Reusing the sweep's memory then took the cost check's allocations from 19 an edit to 12, where they had been 6. Of 9,000 conflicts, 2,444 were crowded, and all of those were cut.
A first page of 100 takes 104 ms, against 88, and listing them all 5.6 s of a processor, against 1.8.

The first draft kept a scene for every patch whose only rival had yet to settle, which is much of a busy clause. One that opens in a crowded conflict needs it only if that conflict is settled by someone who has not seen its rival.
So a settlement now notes the patches that it passes by, at every site, and a conflict that a late rival makes with one of those counts as crowded. The draft also looked up every deleter, and every claim's ends, in each leaf.

## Taking some of it back

These are on the cost check's load, each change on top of those above it. The image at the end had the same checksum after each.
Steps of `Tidy` are the best of three runs of the same step, on a loaded machine. The median moved between 50 and 66 µs from run to run, so only the last row's change in it is sure.

| | statements an edit | allocations | steps | median step, µs | 99th percentile |
| --- | --- | --- | --- | --- | --- |
| before scenes | not counted again | 6.18 | 2,943 | 22 | 71 to 76 |
| as built | 16,551 | 12.45 | 3,925 | 66 | 215 |
| an edit's patch is found by bisection, not by a map of its whole page | 16,542 | 12.43 | 3,925 | 50 | 165 |
| needless ends are dropped before the scene is copied | 16,595 | 12.17 | 3,925 | 62 | 179 |
| lasting spans, deleters and tallies reuse their memory, and actors share names | 16,597 | 10.07 | 3,925 | 50 | 172 |
| a walk keeps its place among the inserters | 16,291 | 10.11 | 3,925 | 62 | 199 |
| straddling patches are sorted in place (in the merge, and older than scenes) | 16,291 | 9.48 | 3,925 | 64 | 200 |
| unsettled segments are skipped early, and traces count as a step's work | 16,189 | 9.50 | 5,481 | 37 | 127 |

The last row has two changes: the first gave the statements, and the second the steps. Allocations here include the timing's own; the cost check records 9.1.
A step had been three times as long as before scenes, since its budget hardly counted them. It is now under twice as long, and there are more.
The heap fell only from 17.6 to 17.0 MB, against 13.0 before scenes, and `BenchmarkPeak` was not run again.
**Most of the cost remains:** a sweep writes a leaf's whole scene anew whenever any edit in it settles. Small changes do not get round that.

## One author

This was before [marks](conflict-marks.md#how-it-is-built).

Two patches of one author are rivals if both replace a same character. A claim has both sides of each character that its patch deleted, so that is a test of slots.
A deletion of over 1,000 characters claims its whole span instead, and must be asked what its base showed. A sweep may have forgotten who inserted a character by then, so the scene keeps that too, for as long as such a claim is in the window.
Edits from before format 12 keep the old rule and have no scenes, because some sites have them only in an image.

## Agents that share a name

One author's conflict was crowded only at 1,000 rivals, so a busy document of one author kept a scene for nearly all its edits: [221 MB after 1.2 million](conflict-marks.md#what-the-bytes-are), and growing.
A lower bound on rivals would cut a long run of keys. The number of sides would do, but a sweep sees too few of the edits to count those.
So an author can count again for each replacement whose base is no larger than what the site of their last one had applied. A run has none, and more rivals never lower the count. That leaves 82 MB, for an image of 24 where it was 48.

## Bystanders

An independent check found wrong wordings where a rival's author had a second edit in flight in its span, which was itself no rival: its words were taken for old ones. So were those of a settled conflict that a late rival opened again.
A sweep may forget such a *bystander* before the conflict has a scene, so no site can count on knowing it.

| option | verdict |
| --- | --- |
| Say `cut` when a rival's quote differs from the scene | The first answer. It mends nothing, and missed reopened conflicts. |
| Leave a bystander's work in every wording | A character omits a deleter whose site had seen it deleted, so one order of arrival gives "ABeeCDZZ", which nobody wrote. |
| Make it a rival | It would list innocent edits. |
| Keep a scene under every unsettled patch that has not seen a settled edit | The only exact answer that we see. Every sweep would search the marks, and one author's whole window would be in scenes. Not built. |
| **Mend the script by the quotes, when somebody asks** | Chosen. It stores nothing. Living words in a rival's span cannot be old, so they go to that rival. Words that only its quote has are put back, if they fit in just one way. |

What stays unknown is whether another side had seen the bystander. It had not if its base is within the rival's. Otherwise it keeps the bystander's words, and the conflict is `cut`.
Our first draft gave them to the rival alone and said nothing: the independent oracle showed a side losing words that it had typed among. A late side is sure only if one of its patches has the whole range.

`original` is joined by the scene's characters, not by offsets, so bases do not matter. Two rivals that saw different words in one place still give two pieces, since each one's words must be there whole.
On random patches over a plain string, with several in flight for an author, about one conflict in fifty is `cut`, and all the others match.

[Since then](exact-wordings.md), a bystander's words go to no side, a reopened conflict keeps its scene, and `original` has each word once.

## How we know

`TestAgreesWithModel` reads each conflict from characters that it never purges, with bounds so small that histories cross them. It found a closing end that was missed in the middle of a sweep, and an image that did not encode the same twice.
It shares the last step with the text, the reading of sides from a script. `wording_test.go` checks that by examples.

An independent check, `TestWordingsOutlastExpiryARestartAndAWipe`, types at three sites through HTTP, and holds their lists to each other while versions expire and nodes fail under light load. The simulator compares wordings between readings, but has no oracle for their words.
