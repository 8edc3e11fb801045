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

## What the first fix missed
A tester of the fix showed that two files with the same first 1,000 characters still mixed: the loser took the winner's start for its own, and went on.
An import now stops if the document's last change is a piece of another that is unfinished, which its ID shows. So only the same name can resume an import. `TestAnImportDoesNotGoOnFromAnotherThatBeginsAlike`.
Another tester then raced two imports onto a finished common start. So the first new words of any import are `if_unchanged`, and not only those of an empty document.
