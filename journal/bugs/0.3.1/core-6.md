# core-6: a used or released reservation held its tokens again

## How it showed
Found by a tester of the core, with one clock 90 s slow and another site down.

## Cause
The pool's time steps back to the slow clock when a site is lost. An ID that was closed by that time was too old to be remembered.

## Fix
Such an ID is dated by the later estimate, which takes the absent site's clock to have run on. Only the entry's date changes, so all builds apply it alike.

## Cost
None.

## Tests
`TestAHoldsEndIsRememberedWhileASlowClockSetsTheTime`.
