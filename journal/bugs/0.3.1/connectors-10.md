# connectors-10: Python did not charge a draft that kept the words

Found by a second tester of the clients.

## How it showed
It declared 500 tokens. Nothing was spent, and its hold of 2,000 stayed open.

## Cause
`rewrite` returned before it sent anything.

## Fix
Such a draft is sent if it has tokens or a reservation.

## Cost
One request.

## Tests
`test_a_draft_that_keeps_the_words_is_charged`.
