# clients-8: the first Backspace or Delete took a character that had only just arrived

Found by an independent check of f9f5be0.

## How it showed

An agent's "2,500,000" arrived as Backspace was pressed, and ended as "2,500,00". This is the first part of known-23.

## Cause

Others' changes were held back only after a deleting key.

## Fix

`Arrivals` spares what came in the last 0.6 s, and what came to a cursor that is off the screen. Each deleting key starts that wait afresh, so a held key cannot outlast it.
A key also does nothing if others have just deleted the character that it was aimed at.

## Tests

"the first Backspace…" and "the first Delete…" in `web/browser/unseen.test.ts`, which failed before the fix; "Backspace at a cursor that is scrolled away…" there; and `web/test/unseen.test.ts`.

## Cost

Such a key has to be pressed again after a pause.
