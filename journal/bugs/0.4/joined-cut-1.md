# joined-cut-1: two more ways in which raced formatting was lost, unlisted

Status: fixed.

Both were left open by [common-cut-1](common-cut-1.md).

## A cut with deletions beside it

One request cut some words and deleted others beside them. The check kept the whole passage, and listed it once that was in the text again. A paste of only the cut words never matched.
A whole line with an ID had the same fault: it was listed only once that line was back, and its words can come back without it.

No search can be right. Any part of what was deleted may be on the clipboard, down to one letter, and a paste that is reworded stops matching.

| option | verdict |
| --- | --- |
| Seek each formatted word | Misses a part of a word, and a paste that is changed. |
| Have the editor send a cut alone | The check sees the difference of two versions, and other clients may join patches too. |
| List each by its line, and seek nothing | Built. Sound and shorter, but the item no longer leads to the pasted words. |
| **List the passage at once, as loose, and put the item on its words once they are back** | Chosen. The search now only places the item. |

## A rewrite that kept a part of the formatting

This was seed 2404 of `TestFormattingThatRacedIsKeptOrListed`, and no accident of its draws. One person makes "thirty days" bold, while another rewrites "within thirty days" as "after forty days". New words look like the first that they replace, so "forty" is plain.
The rule for plain edits does the same with no race, so comparing with it found nothing. But then the writer could see the formatting. And the check of cuts passed over a stretch if any new word had its look, as "days" has.

Now the check asks that rule which stretches it carries (`race/dropped.go`). It gives each a key of its own, applies the patches, and looks for the keys on new words. A stretch that begins amid a patch's line is traced by its first word, since only that can fall in with plain words before it.

The first draft took every plain deletion for a cut. The simulator's `TestFormattingThatRacedIsKeptOrListedUnderFaults` failed at once, since a move that had kept its formatting was listed too. Such moves are now traced in the same way.

## What it costs

| `TestFormattingThatRacedIsKeptOrListed` | rounds | lost and unlisted | listed, though no word that is left lacks anything |
| --- | --- | --- | --- |
| before, 3,000 seeds | 12,000 | 1 | 185 (1.5%) |
| after, 12,000 seeds | 47,998 | 0 | 1,984 (4.1%) |

That test is unchanged, and allows 5%. Every raced deletion of formatted words now leaves an item to confirm.
The test of a cut and a later paste wanted no item while the words were gone, and now wants exactly one, loose. What it wants after the paste is as before. The two new tests in `stories/raced_cuts_test.go` fail without the fix.

Words that are typed in the place of a cut take its formatting, and so stand for it: a later paste of the old words is not listed.
