# references-5: a patch that writes a sentence again removes its references

Found by a tester of the clients and connectors.

## How it showed
`replace` in its default mode changed one word of a quoted sentence. The sentence's cross-reference, link and bold were gone, and after a renumbering the export named the wrong clause.

## Cause
That mode deletes all the quoted words. Fields follow their words only where a patch splits or moves a clause ([word-new-23](word-new-23.md)). The modes `if_unchanged` and `suggest` change only the words that differ.

## Fix
See [references-lost-1](references-lost-1.md), and `TestAReferenceOutlivesAPatchThatWritesItsSentenceAgain` in `docx`.

## Still open
The field is still lost if the words on both sides of it change: `TestAReferenceOutlivesAPatchThatChangesTheWordsOnBothSidesOfIt`. A first attempt followed the words alone, which can match by chance.
Since [references-sum-2](references-sum-2.md), a reference to a number is also lost if the word before it changes.

## Since 0.3
Equal words keep their looks, of which a field is a key. `TestAReferenceOutlivesAPatchThatChangesTheWordsOnBothSidesOfIt`.
