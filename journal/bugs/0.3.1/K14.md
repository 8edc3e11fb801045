# K14: a revert doubled words that were retyped to one side

- **Found by:** the project's own checks. The documents stated it as a limit.
- **How it showed:** An agent deletes " now" from "Pay now or else". A person types "now " one character further on. Reverting the agent proposed "Pay now now or else".
- **Cause:** A trail knew that words are back only if they lie at the very place of the deletion.
- **Fix:** It also follows the 64 characters on each side of a deletion. So it knows which words there are newer, and leaves a deletion alone once that stretch reads as it did. A replacement that only adds the deleted letters, as "paid" to "unpaid", puts them back too.
- **Not taken:** Looking only at the present text. A revert would then never bring back the second "had" of "had had".
- **Cost:** Two more stretches in memory for each deletion, and some for each edit beside one.
- **Test:** `TestARevertLeavesWordsThatWereRetypedToOneSide`, `TestARevertLeavesWordsThatWereRetypedWithTheirNeighbours`, `TestARevertBringsBackAWordThatWasThereTwice`.
