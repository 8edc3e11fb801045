# connectors-8: a repeated `add_paragraphs` was told to redo an edit that had been applied

Found by a second tester of the clients.

## How it showed
Once its base was too old, the same call got `version_too_old`.

## Cause
The Go client reads at the base before it sends anything, and returned that read's refusal.

## Fix
If the caller gave an ID, it first looks for that among the suggestions and in the history.

## Cost
Two lists, after such a refusal.

## Tests
`TestParagraphsThatWereAddedAreKnownOnceTheirBaseIsTooOld`.
