# undo-reference-4: a clause that was deleted just after the next had been written again came back without its references

## How it showed
A cost of the fix of [unasked-note-5](unasked-note-5.md), found by its author in 1 of 1,200 random runs. Cut a clause that has a note, and paste it back. Before that is saved, delete the clause above, and later undo that. Its cross-references were gone, and meanwhile its note lay in the next clause.

## Cause
The doubt about the second clause's note began just behind the first one's LF. So the first was not taken to be a whole clause in doubt, and that LF was spared. The deletion then went in two edits.

## A fix that was undone
A whole clause also went in one piece if a doubt only touched the LF before or after it. But undo follows the same rule and asks nothing.
A tester of the fix cut and pasted a clause, deleted the next, typed at the note, and undid all that at once. Three references were lost that had been kept before. That was as rare as this bug: 1 of 1,027 random runs.

## Fix
The second fix of [undo-note-5](undo-note-5.md), which writes a line behind the characters that spare a note, mends this too.

## Test
"undo brings a clause back with its references…" in `web/browser/undo.test.ts`, which fails without that fix.
