# DESIGN-2: a panic in the check of raced formatting ended all its races as clean

Status: fixed. An independent review of 51d006aa found it by reading. No trigger is known.

**The cause.** `checkIn` dropped the error of `Contain`, and an empty result meant "nothing was lost".

**The fix.** A race ends only once its own check has run to its end, and every panic is logged. There are three steps down:

1. If a comparison panics, its lines are listed without comparing.
2. If the search for the lines panics, one loose item says that the place is unknown.
3. If not even a list can be made, the races stay open and are tried again every 10 s. Reads of To check get 503 meanwhile.

**The test** is `TestARaceWhoseCheckPanicsIsLoggedAndListed`, which plants a panic at the second step. The fix cost nothing.
