# unasked-note-1: a deletion that began within a clause took its footnote without a question

## How it showed
Found by a tester of the clients, in a browser. Undo brought back the words and not the note.

## Cause
The editor asked only if a note's whole paragraph went. The cluster removes every note within a deletion that takes an LF and writes none.

## Fix
The editor asks by the cluster's rule.

## Tests
"a deletion that takes a footnote from the middle of a clause is asked about" in `web/test/structure.test.ts`.

## Cost
More questions. Each key is judged alone, though several that are sent as one patch can together meet the cluster's rule.
