# documents-new-3: the retry of an outdated suggestion was told `pending`

## How it showed
Found by a tester of the core. Once its base had expired, a suggestion's retry got `pending`, while the list said `outdated`.

## Cause
The retry found the suggestion by its place at the base.

## Fix
Without that base, it looks the suggestion up by its ID.

## Tests
`TestTheRetryOfAnOutdatedSuggestionSaysSoAfterItsBaseHasExpired`.

## Cost
Such a retry goes through the document's suggestions.

## A bug in the first fix
The lookup turned a retry on an erased document into 404, though it had been charged. `TestErasureUnderLoadWithASiteAway` showed that, and it is 202 again.
