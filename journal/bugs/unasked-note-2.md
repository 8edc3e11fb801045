# unasked-note-2: keys that are saved together can remove a footnote without a question

## How it showed
Found by the author of the fix of unasked-note-1. Backspace over a paragraph's end and on past a footnote, while an earlier edit is unanswered. The note goes, and undo does not bring it back.

## Cause
The editor judges each key alone. The cluster gets them as one patch, and removes every note within a deletion that takes an LF and writes none.

## Still open
No fix has been tried. Separate patches would not help, since the cluster joins those that touch. The editor would have to send separate edits, or judge each key together with the unsent ones.

## Tests
"keys that are saved together remove no footnote that each alone would leave" in `web/browser/undo.test.ts`, which is expected to fail.
