# unasked-note-4: new lines over a footnote's clause removed the note without a question

## How it showed
Found by the author of the fix of [unasked-note-3](unasked-note-3.md), with a random check. Select from within one paragraph to the end of a later one that has a note, and paste fewer lines.

## Cause
The cluster may find no new line for the last paragraph's objects. The editor asked only if that paragraph's own LF was selected, or no LF was written.

## Fix
It also asks if all the paragraph's words are selected, with the LF before them.

## Tests
"new lines that take the place of a footnote's whole clause…" in `web/test/structure.test.ts`.

## Cost
The question is also asked of a note that the cluster would hand on.
