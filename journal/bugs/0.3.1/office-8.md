# office-8: in Suggest mode a paste turned 10⁶ into 106

Found by a tester of the clients.

## How it showed
She copied it from the same contract, and the suggestion was accepted.

## Cause
A suggestion sent only its words, unless it was a move.

## Fix
Pasted words that have formatting go as slices, also after more typing or a reload. She is told of notes and pictures that stay behind. Our HTML for other programs has scripts too.

## Cost
None. A copied link or cross-reference is still suggested as plain words, and a copy from far off the screen in another tab comes plain.

## Tests
`web/browser/suggested-moves.test.ts`.

A tester of the fix found that pasted words were looked for by their text, so a pasted ² could raise an earlier 2 (deals-1). They now have offsets.

A further tester found that a sentence with one of her own suggestions in it was still copied as plain words (papers-2). The page now remembers the looks of what it last copied so.
