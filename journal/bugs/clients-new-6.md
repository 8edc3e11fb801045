# clients-new-6: `edit` quoted a cut-off site's text, and two imports of text both succeeded

## How it showed
Found by a tester of the clients. `edit --old 30 --new 60` took its base from a site that had missed the change to 45, and wrote at another: "6045 days".
Two imports under one name both succeeded, and the document had both files.

## Cause
The read for the base was not a fresh one, nor was the search of `comment --on`. An import looked that the document was empty, and then merged its text.

## Fix
Both reads are fresh. An import sends its first 1,000 characters in the mode `if_unchanged`, and goes on only if the document then has them.

## Tests
`TestAnEditWithoutABaseQuotesTheNewestText`, `TestOfTwoImportsThatRaceForANameOneFails`.

## Cost
A round trip for each of those commands, and three for an import, whose history has one more entry. The start of an import that lost stays as an outdated suggestion.
