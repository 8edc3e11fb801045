# enter-look-1: Enter where a paragraph was deleted takes that paragraph's look

## How it showed
Found by the author of the fix of undo-format-2. In a Word document, delete a heading, type at the start of the clause after it, and press Enter. The words become a heading.

## Cause
New text lies before what was deleted there, and a new LF inherits from the first mark after it, dead or alive.

## Fix
The rule stays, since typing a deleted LF again, and a revert, rely on it ([undo-format-2](undo-format-2.md)).
The editor knows where paragraphs' ends were deleted, from the structure's `deleted_ends` and from the changes that it follows. If a new LF would take another look from one, it sends the look of the paragraph that was parted.

Having the cluster forget the marks after each deletion lost: it would miss agents' deletions, and a revert would bring a heading back as body text.

## Tests
"Enter where a paragraph was deleted parts the one that is there" and the next in `web/browser/undo.test.ts`.

## Cost
Such an Enter takes a structure edit too, and others can see the wrong look until that is saved. It sets only the properties that the editor knows: others of a Word file, such as borders, are still the deleted paragraph's.
An LF that a plain edit writes, or that is typed before the page has heard of the deletion, follows the rule as before.
