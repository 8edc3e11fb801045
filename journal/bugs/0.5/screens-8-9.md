# screens-8, screens-9: a key or a choice did what nobody meant

Status: fixed. An independent check of 51d006aa found both in Chromium. The tests are in `web/browser/meant.test.ts`, and both fail on that build.

**Tab and a space accepted a suggestion (screens-8).** Tab left the text, and the next stop was a card's Accept. "Contact:", Tab, "Jo Bloggs" gave "Contact:oggs" and the other side's figure.
Now Tab never leaves a text that can be edited. It writes a tab, goes to the next cell, or does nothing. Escape and then Tab leaves, and the first stop is the margin itself, which no key presses.
It costs someone with no mouse one more key. The phone test in `word.test.ts` presses it.

**"No matter" filed a document in one (screens-9).** A name's first dot ends its matter's ID, and a title kept its dots. In a name with no chosen matter they are now hyphens.
They stay only if the person's role covers the dotted name and not the other, as `acme.*` does: such a person could otherwise add no document.
