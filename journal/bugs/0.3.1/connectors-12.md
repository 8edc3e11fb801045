# connectors-12: Python rewrote only the start of a long range after a rival had won

Found by a second tester of the clients.

## How it showed
Of 84,016 characters, `think` got 65,536, and the answer was `applied`.

## Cause
An answer quotes only so much of the present words.

## Fix
`rewrite` reads the range if the quotation is shorter than that.

## Cost
One read.

## Tests
`test_a_second_draft_is_of_all_the_words_that_stand_there`.
