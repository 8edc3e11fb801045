# late-lift-1: a lift that had been refused ended a legal hold that was placed after it

Found by a tester of the operator's tools.

## How it showed
A lift got 503 at a site whose links had just failed. Another administrator then placed the hold again, and got 200 at once. When the links healed, the document was not held, and could be erased.

## Cause
A request for a hold logged nothing if a stable one stood. The lift, stuck in its site's log, had seen that one, and ended it.

## Fix
Every request logs a hold of its own, and is answered once that very entry is stable. No earlier lift can have seen it.

## Test
The scenario `hold-outlasts-an-earlier-lift`.

## Cost
Placing a hold that stands already takes as long as the first did, and gets 503 for ten seconds after a site falls silent.

A tester of the fix found a further cost. Beside a site whose round trip takes over 3 s, and that is still heard, a hold gets 503 for as long as that lasts, though it is placed and spreads.
Before, a retry that came over a round trip later got 200, on the word of the earlier attempt. But nobody can tell a retry from a new request, nor know within 3 s that the slow site has logged no lift since.

## Still open
The wait beside a slow site. `TestALegalHoldIsPlacedWhileASiteIsSlow` shows it, with a round trip of 4 s. No fix of this was tried.

## Since 0.3
Holds, lifts and erasures are now [in one order](../../decisions/settings.md), so a hold is answered when it commits. `TestALegalHoldIsPlacedWhileASiteIsSlow`.
