# hidden-copied-1: a hidden note became visible when its clause was pasted into another page

Found by a tester of the clients and connectors.

## How it showed
A clause with a hidden drafting note was copied in one document's editor and pasted into another's. The note was now visible, and the clean export had it.

## Cause
Only the page that copied knows the formatting of what it copied. Any other reads the clipboard's HTML, which had hidden words as ordinary text.

## Fix
The HTML has hidden words in an attribute of an empty element. Our own paste makes them hidden text again, and no other program shows them.
Words that their paragraph's style hides stay hidden when they are pasted without that paragraph's end, in the same page too.

The test also showed that a line of a plain text drew hidden words like any others, unless they had some other formatting. They are now marked there too.

## Tests
"a hidden note stays hidden when its clause is pasted into another document" in `web/browser/word.test.ts`, and "words that their paragraph's style hides are copied as hidden" in `web/test/structure.test.ts`.

## Cost
What is pasted into Word or a mail as formatted text lacks the hidden words. A page that still runs an earlier build leaves them out too.

## A regression: words that were typed behind such a paste
A tester of this fix pasted a clause that ends in hidden words, and typed on before the paste's formatting was sent, which takes about 0.3 s, or as long as the page is offline. All that was typed became hidden, and the clean export lacked it.
A waiting operation grows with what is typed at its end, and so did one that hides. Before this fix that took a paste of directly hidden words in the same page.

A fix gave each stretch of hidden words an operation of its own, which took in only what was typed in its midst. It was undone: a tester typed within a hidden note just after an undo there, and those words became visible and went out in the clean export.
A leak is worse than words that the editor draws as hidden. So this is open, as [hidden-typed-1](hidden-typed-1.md), and the fix above was kept for the same reason.

## What stayed open at first
Wherever text travels without its formatting, hidden words become visible with the rest:

- The copy reaches beyond the text whose structure the page holds, which is some 12,000 characters each side of the screen. "a hidden note stays hidden when all of a long contract is copied and pasted" in `web/browser/notes.test.ts` shows this.
- It is a selection of cells, or a cut that leaves something within it and is pasted in another page.
- It is pasted as plain text, or as a suggestion.

The last two are known from reading the code. No fix was tried. A browser wants the clipboard filled at once, before the cluster could say what is hidden, and leaving the words out of the plain text would make a cut lose them.

## Fixed
The editor now [states the whole result of each key](../../decisions/editor-sheets.md), and hidden words are an object. The test passes.
