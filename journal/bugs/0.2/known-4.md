# known-4: two fast clocks deleted history for good, also at the site whose clock was right

Found by an independent check of f9f5be0.

## How it showed
History was kept for an hour, and two clocks were two hours fast for 20 s. Changes that were half a minute old were no longer listed.

## Cause
History expired by the middle one of the three clocks, and deletion is final.

## Fix
It expires by the slowest. The clock of a site that is away is taken to have run on since it was last heard.

## Tests
The scenario `history-outlasts-two-fast-clocks` (the reproduction).

## Cost
A slow clock keeps history for longer. A node that has not heard some site since it started deletes none. Three clocks that are fast together still delete it early.
