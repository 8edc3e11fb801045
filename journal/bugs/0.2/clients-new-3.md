# clients-new-3: a command that was run again after no answer doubled its words

## How it showed
Found by a tester of the clients. A site was paused while `quillmesh import` sent the second edit of a 3 MB file, and the command was run again at another. When the first site woke, the last 902,848 characters were there twice.
`earlier --restore`, repeated in the same way, made "The fee is 150150".

## Cause
The import's IDs came from the version that each run had seen, and the second run had seen more. `GoBack` took a new ID for each call.

## Fix
A piece of an import is named by the file and its place in it. If that ID is taken, the command reads the document again: it goes on if the words are there, and takes the piece's next ID if they have been deleted since. The restore of a zip does the same for a text with no authors.
`GoBack` takes its ID from its two versions. `comment` and `revert` have nothing to take one from, since their users may mean the same again, so like `edit` they now say when they may have taken effect.

## Tests
`TestAnImportThatIsRunAgainAddsNothingTwice`, `TestGoingBackAgainAfterNoAnswerChangesTheTextOnce`, `TestACommandSaysWhenItMayHaveTakenEffect`.

## Cost
One more read of the text for each ID that is taken. If somebody has typed into the document by then, the import stops and says so.
