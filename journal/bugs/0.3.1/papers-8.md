# papers-8: more pasted figures ran together

Found by a tester, in Chromium on three real nodes. 0.3 has it too.

## How it showed
10⁶ became "106", (1+r)¹² lost its script, and a flexible row became "10030".

## Cause
The reader knew neither `vertical-align: top` nor a shift behind a bracket. The copy of a row lacks the row itself.

## Fix
Both count as scripts within a word. Where the plain text of the clipboard has the same characters, its line ends part the words.
A tester found that a box aligned to the top was raised (aims-6), which is mended.

## Cost
None.

## Tests
`web/browser/kept.test.ts`.
