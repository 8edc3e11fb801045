# hidden-moved-2: agreed words were hidden, and missing from a clean export

A tester of the fix of [hidden-moved-1](hidden-moved-1.md) found it. That fix caused it.

## How it showed
"The cap is USD 5,000,000 a year." was followed by a hidden fallback, "USD 2,000,000". One edit put the fallback in place of the sum. The clean export said "The cap is  a year."

## Cause
Hidden words that an edit deleted were hidden again wherever it wrote them.

## Fix
They must stand as they did (`standsAs`): with the same word or mark on each side, and the same three where that side has become shorter. A line that is all hidden is not hidden again by an edit that changes or drops any other line near it, nor by a later edit.
At first the edit had to leave fewer lines. A second tester showed that one in a table never does, so a cell still lost its sum.
A sentence in square brackets is taken for a note. It may change its neighbours if its line gets no shorter, and is hidden when it is put back.

## Test
`TestHiddenWordsThatAreWrittenToBeReadAreVisible` (removed in 2b9baf69), in `docx`.

## Cost
More of hidden-moved-1 is open again. Of its 1,000 random histories, which shuffle words freely, 371 now make a note visible, or 214 if the notes are sentences in brackets. It was 807 before that fix, and none after it. One hides visible words, as before either fix.

## Still open
The rule judges words: hidden ones that are written again between the same neighbours stay hidden, whatever their writer meant, as they do if the edit leaves them untouched. So does a sentence in square brackets.
`TestBugAHiddenSentenceThatReplacesTheOneBeforeItIsVisible` (removed in 2b9baf69) is expected to fail. The first fix was kept all the same: without it, any move of a clause sends its hidden note to the other side.

## Since 0.3
Hidden words are [not in the text](../../decisions/word-on-sheets.md), so whatever a patch writes is visible. `TestWordsThatAreWrittenBesideHiddenOnesAreRead`.
