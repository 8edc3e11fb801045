# wordings-1: the conflict dialog offered wordings that nobody wrote

Found by a tester of the clients. It needed no fault.

## How it showed
Ada typed 150 over a 9, with one typo, while an agent wrote 200. The dialog offered "9 … 6" as the original, "1650" as hers and "200 … 6" as the agent's, and **Settle** wrote whichever was chosen into the contract.

## Cause
It joined a person's keystrokes in the order of time, whatever their places, and took `original` for one piece of text. That also has the letters that a rival typed and took back, and marks gaps with an ellipsis.

## Fix
Letters that were taken back are left out. A wording can be chosen only if the original is in one piece, the change's place in it is clear, and a run of keystrokes is whole and stands in the text as it was put together. Any other is shown without a button.
The guide's example no longer settles with `original`.

## A gap in that fix
A tester of it still got "Bobnot  is liable", and the original for a "not " that had been moved. Inserts lie side by side once a rival has deleted what was between them, so the text proves too little.
Now several edits, or one with several patches, can be chosen only if they delete the whole original. A rival says whether it is `scattered`. None can be chosen if its author has another change there.
The tester still got "500" for keys that were typed out of order as "050", because a rival's "5000" contained it.
Now the run must be in the text in whichever way the other rivals' words are taken out. If theirs are not all there, it cannot be chosen.

## Tests
"a conflict offers only wordings that somebody wrote" and "keys that were typed out of order are not offered in order, whatever a rival wrote", in `web/test/review.test.ts`.

## Cost
A pure insert, typing that leaves some of the original, a run of over 19 keystrokes, and a run whose rival's words have since changed must be settled by editing the words.
