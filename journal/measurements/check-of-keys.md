# An independent check of retyping, spared words and the last step

Status: a record of one build.

The build was 1697c117, with three real nodes at the standard delays, and real key presses in Chromium. The contract was `docxodus-contract-xrefs.docx`, except for cells and undo. The machine was heavily loaded.

| tried | count | result |
| --- | --- | --- |
| "30" retyped as 60 and 45, by a selection, Backspace or Delete, either site first, 0.15 to 1.5 s apart | 35 | one conflict with both wordings exact, each time |
| Three people; a paragraph's end; a cell; an agent's rewrite | 2, 2, 2, 3 | exact. The clean export, asked for twice, was refused as `unsettled` |
| A reload, going offline, or the site killed in mid-run | 2, 1, 1 | exact |
| Slow typists, 0.7 to 2.3 s a key | 6 | **4 wrong.** [Mended in part](../bugs/0.4/part-of-the-words.md#three-smaller-mends); the rest is [open](../../docs/known-issues/slow-retyping.md) |
| Undo in mid-run | 3 | **1 deleted an earlier sentence.** Mended |
| Suggest mode | 2 | nothing lost. In one, the suggestion [only inserts](../../docs/known-issues/suggesting-beside-a-retype.md) |
| One retypes a part of the other's words | 8, and 400 on a virtual clock | **2 of 8 lacked a letter, unmarked.** [Mended](../bugs/0.4/part-of-the-words.md) |
| Deleting a colleague's typo 0.8 to 2.5 s later, after moving the cursor | 6 | deleted, no conflict |
| The same by Delete, from a cursor that was there first | 2 | stopped with a notice until she pauses, as the manual says |
| Backspace held near a colleague, and into her words; 20 agents in the paragraph; neighbouring words; both adding at one end | 5 | no key went wrong, and no conflict was needless |
| A clause deleted around a colleague's words: cut, selected backwards, his Enter, her Enter, undo and redo, his deletion, Suggest | 7 | the next clause kept its heading each time. Two listed a conflict, as they do in 0.3.1 |
| Undo after a counter, a reply, reopening, changing or deleting a comment, a restore, a revert, and taking in an answer | 8 | each was named, and the text stayed. After Remove in To check, which can be undone, it stayed too |
| This page against nodes of 0.3.1 | 3 | always a conflict, but those nodes split a typist's wording, such as "3" and "45" |
| A draft that the page of 0.3.1 had kept | 1 | saved, and listed as a conflict, with "453" for "45" on those nodes |

After the mends we repeated 18 of the first row's races, the agents' rewrites, the partial retypes and the ordinary work. All held, and the 2 that had lacked a letter were `cut`.

A page that takes up a draft of 0.3.1 keeps its writer's name, and so is no typist until it is opened afresh. That is from reading the code.

## Typing in the 3 MB contract

`web/browser/bench.ts` at 500 edits a second, 250 keys each, one run of each build, with the mends. The figures are the median and p99 from key to paint, in ms. One run on a loaded machine cannot tell a few ms from noise.

| | 0.3.1 | this build |
| --- | --- | --- |
| plain | 13.3, 32.2 | 15.9, 49.8 |
| authors shown | 13.4, 28.7 | 14.6, 35.6 |
| suggesting | 18.8, 40.1 | 20.1, 44.8 |
| as its site is killed | 11.7, 24.8 | 11.6, 22.5 |

## "An object has vanished"

Seed 3 of `web/browser/laws.test.ts` had failed once. The test was at fault. We replayed the keys of that run from its log, but for one click on a paragraph that the replay lacked.
The last Delete's selection held the note that had gone, so she had chosen it. But the note refers to another, which had been deleted, so it read "see also note * below" and no longer "note 4". The test knew chosen notes by all their words.
It now knows them by their first 30 characters, and checks that no two begin alike.

## Tests that the authors changed

All are as strict as before. The test of typing-5 lost its mark of a known bug and kept its assertions. The simulation gained a mode and kept the others. The bare editor writes as a typist, as the page does.

## Not tried

Security on, Firefox, input methods, the full 2,000 edits a second, and a cluster with nodes of both releases.
