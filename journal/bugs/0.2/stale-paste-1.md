# stale-paste-1: paste gave an older copy, and not the clipboard

## How it showed
Found by a tester of the clients, in a browser. Copy a clause, change only its spaces or paragraph breaks elsewhere, and paste: the old text came.

## Cause
The editor knew its own copy by the text with all white space made alike.

## Fix
It allows only for CR LF, and for no-break spaces that have all become ordinary ones.

## Tests
"what was copied here is pasted only if the clipboard still has it" in `web/test/structure.test.ts`.

## Cost
None.
