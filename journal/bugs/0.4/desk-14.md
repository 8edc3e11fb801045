# desk-14 and turns-9: formatting that raced with a rewrite at another site was lost, unlisted

Status: fixed.

**The problem.** One site takes some formatting, or a plain line's first style. Another takes a rewrite or a move of those words, before it has heard of that. The paint lands on deleted characters.
[The earlier fixes](../0.3.1/desk-14.md) ran only while an edit was planned, so they needed one site to have both. Two marked tests showed it, and in the simulator it happens to more than half of all pairs that are sent within 300 ms.

Reading the code showed a third way: an edit is planned on its site's merged text, which lacks what that very site has logged and not yet committed. So two requests to one site could race too.

**The law.** Formatting that was acknowledged is on the words that stand for its words, or is listed, or was removed by someone who could see it.

**The fix** is [a check of every race](../../decisions/raced-formatting.md), whose result is logged as an edit.

## What random work found

`TestFormattingThatRacedIsKeptOrListed` gives one formatting and one or two other edits to any sites, in any order, and lets only one site check. Its first runs found three faults in what was then built, and the first two were in the older fix as well.

| | how often | |
| --- | --- | --- |
| A word was moved out of the middle of a formatted range. Any deletion strictly inside one was taken to be reached by it, unless it had a line feed. | 2 of 11,000 rounds | Whole words that are written elsewhere now count. |
| A plain move took all of a line's words, and left its line feed. The rule would have sent the style along. | at least 3 of 11,000 | The check asks on which line the rule would have put the ID, and not only whether that is in use. |
| A third edit typed inside the rewritten range, so the difference between two versions had the rewrite as two patches, and the rule paired other words. | 1 of 40,000 | The patches are joined again across what their edit had not seen. |

A word that was replaced by another ("30" by "45") was never listed if the formatting came second, even at one site. It is now.

The last run had 59,998 rounds. 7,171 lost some formatting and all were listed, 5,013 rounds got their item from a check, and 293 (0.5%) were listed though no word that was left lacked anything. Concurrent typing lists nothing.

## A cut and a later paste

In the editor a move is usually two edits, and the paste may have seen everything: only its clipboard is old. The earlier fix followed that for a whole line with an ID. Now a race that only deleted formatted words leaves a register with the passage, and that is listed whenever it is in the text again. A node of 0.3 does not show this item.
Giving the paste the formatting was not possible, since the editor's slice does not name its version.

## What the test of reverts found

`TestARevertAndARestoreGiveBackTheWholeDocument` began to fail, with an item that outlasted a revert. The item was right: a guarded rewrite had lost formatting at one site, though the known issue said that it kept it. Its guard looks only at words, and it is applied on its own base. It now takes over what its site has seen, as a merged edit does (`TestAGuardedRewriteKeepsTheFormattingOfTheWordsThatItReplaces`).
More seeds showed that a restore left such items too, as it had before. It now ends them (`TestARestoreTakesLostFormattingOffTheList`). Both tests fail without their fixes.
They also showed needless items where formatting began inside a word, since its one letter was found all over the new text. The search now wants the whole word.

## Tests

| | fails without |
| --- | --- |
| `TestFormattingThatRacedIsKeptOrListed` (stories) | the list; the register that keeps a late site from listing again what was confirmed |
| `TestFormattingThatRacedWithACutIsListedOnceItsWordsArePasted` | the register of a cut |
| `TestFormattingThatRacedIsKeptOrListedUnderFaults` (simulator; 300 seeds once, with 16,354 listed words) | the note of a race; its place in the record; the watermark's wait |
| `TestARaceIsListedWhateverComesBetween`: a crash of all sites, a lost site, a long cut, three snapshots, three handoffs | the note; the record; the wait of a read |
| `TestFormattingThatTwoSitesRacedForIsListed` (real processes, with a cut) | the note |

That last one also runs with both edits taken by nodes of 0.3.1, and only the third site on this build. The two marked tests have no replica, so they now make the check themselves.

## What is left

[An independent check](race-checks.md) later mended short cuts, and an item that outlasted a revert.

- A cut of a part of a word, or of words that the text also has elsewhere, is not followed to a later paste. Nor is a paste that changes them, or words that are deleted and then typed anew, unless the formatting comes after both edits.
- Words that leave their line's end behind leave its style, whoever has seen what. That is not listed, unless the rule for plain edits would have carried it.
- An item outlasts a revert of both edits, until it is confirmed, if anyone else has changed the document since.
- The search for moved words covers the first 1,000 formatted stretches of one race. Rewrites in place have no bound.
- If all three sites run 0.3 when they apply the two edits, nobody checks. A node of 0.3 also drops the races of a record that it saves.
