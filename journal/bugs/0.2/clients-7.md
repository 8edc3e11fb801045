# clients-7: an edit that took over 6 s to send was never saved

Found by an independent check of f9f5be0.

## How it showed

A paste of 1 MB on a line of 1 Mbit/s was given up and begun again for ever.

## Cause

The time spent sending counted as the node's silence.

## Fix

The TypeScript client's patience grows by the node's own rule, 4 s for each 256 KB.

## Tests

`web/browser/slow-line.test.ts`, which failed before the fix.

## Cost

A large edit takes that much longer to leave a node that has gone silent.
