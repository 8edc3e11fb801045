# common-cut-1: formatting that raced with the cut of common words was lost by their paste, unlisted

Status: open. The fix below is [a patch](common-cut-1.patch), and not in the product.

**Why it was not taken.** It has every paste write up to 1,000 registers that are never removed, for a race of under a second, and it still leaves a case that is silent. No independent check had tried it.
A simpler rule is untried: list such a cut at once, since whoever deleted the words could not see their formatting. That costs a needless item when nothing is pasted.

**The problem.** One person formats some words while another cuts them, and pastes them in a later edit. [The check of races](desk-14.md) kept the passage, and listed it whenever it was in the text again. That says nothing of a part of a word, or of words that the text has elsewhere, so those were not kept.

**The fix.** What tells a paste from typing is its request: it has a `slice` or a `copy`. So each such patch from the same document writes its edit's fingerprint to a register for each of its lines. The check now keeps common passages too, with what that register had before the cut. The passage is listed once the register has anything else, and is loose if the text has it in several places.

The list reads only registers, so a version reads the same at every site, and the paste may come before the check, beside it or after it. A plain edit does nothing new. It needs no format: 0.3 shows neither register. A paste that a node of 0.3 plans writes none, and is not followed.

| option | weighed on paper, but for the last |
| --- | --- |
| Keep how often the passage was left, and list it once it is there more often | A backspace in words that somebody formats would list the next "e" that anyone types. And deleting another occurrence would hide the paste. |
| Give the paste what was painted since its source's version | The editor sends a slice, which names no version. And the paste's site may not have the formatting yet. |
| Have the paste look for the check's register | It misses a paste that comes before that register, or beside it. |
| **Have the paste sign a register of its own** | Chosen. It costs one register for each distinct line that is pasted, up to 1,000 in a request. |

The editor may send a paste and the keys beside it as one slice, whose fingerprint is then another. So a paste also signs for each kept passage that it contains, if that has three words or is half of its line.
A restore clears the signatures that were made since, or it would list a passage that was pasted only later.

## Needless items

In 12,000 rounds of `TestFormattingThatRacedIsKeptOrListed`, 45 were listed needlessly before, and 47 after. The check logged an edit in 1,415 and 1,489. Those rounds have no two words alike, so they say little of common ones.
A race leaves at most one item for each passage, and only if a slice later has it. That slice may be a copy of another occurrence, an undo, or typing that the editor sends with structure. Plain typing lists nothing.

## Tests

`TestFormattingThatRacedWithTheCutOfCommonWordsIsListedOnlyByAPaste` has four passages and four orders of the paste and the check. It and `TestACommonCutIsFoundInASliceThatHasLittleElse` fail without the fix.
The test of a cut of one word wanted no item for a part of a word, and now wants one.

## What is left

- A plain `insert` of a common passage is not listed. It is the same request as typing, and one site that formats, deletes and inserts in turn ends without the formatting too.
- A slice does not say which of its characters were typed. That is common-cut-2: the editor would have to say so.
- One race follows 20 passages of whole words, and 20 parts of words.
