# tests-5: a browser test counted on held requests dying with their page

Found by a run of the browser's tests on crowded cores.

## How it showed
"decisions that are not confirmed survive a reload…" got 409 `already_decided` when a colleague rejected a suggestion, once.

## Cause
By reading: the test holds the page's decisions in the browser and closes the page, and the browser may let them go as it does. Hers then came before the colleague's.

## Fix
The colleague decides before the page is closed. The assertions are the same.
