# common-cut-1: formatting that raced with the cut of common words was lost by their paste, unlisted

Status: fixed.

**The problem.** One person formats some words while another cuts them, and pastes them in a later edit. [The check of races](desk-14.md) kept the passage, and listed it whenever it was in the text again. That says nothing of a part of a word, or of words that the text has elsewhere, so those were not kept.

A seeded test on a text of six different words found four more silent cases: all lines of one formatted stretch but its first; all passages after the twentieth; a cut that the check saw joined with a Backspace beside it; and a cut with typing in its place.

**The fix** (`race/cuts.go`). Every line of which formatted words were deleted is followed. If one edit deleted whole words that the text no longer has, the passage is kept as before, for up to 500 in a race. Any other is listed at once, since whoever deleted it could not see its formatting. No paste writes anything, and no format changes.

A line with no ID is known by its words, which each Backspace changes. So the item is keyed by the line as it is at the check, and not as it was at the cut: 23 Backspaces give one item, which stands on that line.

| | before | after |
| --- | --- | --- |
| 9,000 seeds with repeated words: pastes that lacked formatting, unlisted | 1,560 of 3,238 | 0 |
| the same: items left by 1,060 raced cuts that were never pasted | 9 | 901 |
| 12,000 rounds of rewrites, moves and deletions with no two words alike: listed needlessly | 45 | 185 |
| the same: rounds in which the check logged an edit | 1,415 | 1,573 |

So the cost is nearly one needless item for each raced deletion of common words or parts of words. A needless item must be confirmed like any other. We chose that over a silent loss.

The tests are in `stories/raced_cuts_test.go`, and fail without the fix. The test of a cut of one word wanted no item for a part of a word, and now wants one.

## What is left

[An independent check](joined-cut-1.md) later closed the second and the last of these.

- A cut of nothing but spaces is not listed.
- A kept passage is sought whole. So it must be whole words, and is kept without any punctuation at its ends, which a Backspace in the same request may have taken. If that request deleted whole words beside the cut, the paste still does not match: that is `joined-cut-1`. Listing every raced deletion at once would close it, at the price of an item for each.
- Each check of a long run of Backspaces may list a line with no ID again, under its newer words. A race lasts about a round trip, and so does the wait for a check.
- With `-races 3000`, seed 2404 of `TestFormattingThatRacedIsKeptOrListed` now fails, since more listing has changed its later draws. Two words had been run together, the second was formatted, and a rewrite replaced the pair. By our reading, the rule for plain edits would not have carried the formatting even with no race. Nothing is cut there, and the test is unchanged.

## The design that lost

It is [a patch](common-cut-1.patch), against the code before this fix. It has every paste write up to 1,000 registers that are never removed, for a race of under a second. It is silent for a plain `insert`, and for a paste that the editor sends with much typing. Its needless items were fewer: 47 in the 12,000 rounds.

What tells a paste from typing is its request: it has a `slice` or a `copy`. So each such patch from the same document writes its edit's fingerprint to a register for each of its lines. The check now keeps common passages too, with what that register had before the cut. The passage is listed once the register has anything else, and is loose if the text has it in several places.

The list reads only registers, so a version reads the same at every site, and the paste may come before the check, beside it or after it. A plain edit does nothing new. It needs no format: 0.3 shows neither register. A paste that a node of 0.3 plans writes none, and is not followed.

| option | weighed on paper, but for the last |
| --- | --- |
| Keep how often the passage was left, and list it once it is there more often | A backspace in words that somebody formats would list the next "e" that anyone types. And deleting another occurrence would hide the paste. |
| Give the paste what was painted since its source's version | The editor sends a slice, which names no version. And the paste's site may not have the formatting yet. |
| Have the paste look for the check's register | It misses a paste that comes before that register, or beside it. |
| **Have the paste sign a register of its own** | Chosen. It costs one register for each distinct line that is pasted, up to 1,000 in a request. |

The editor may send a paste and the keys beside it as one slice, whose fingerprint is then another. So a paste also signs for each kept passage that it contains, if that has three words or is half of its line.
A restore clears the signatures that were made since, or it would list a passage that was pasted only later.
