# history-new-6: a cut-off site deleted history that was under a legal hold

## How it showed
Found by a tester of the operator's tools. A hold was acknowledged while Northmoor was cut off, and the history came of age there. After the heal it listed none of the 61 changes, and refills that copied from it spread the loss to all three sites.

## Cause
Expiry asked only the site's own state about holds, however old that was.

## Fix
History's age is measured up to the last moment at which the replica was known to have everything that was acknowledged. Whatever it deletes was therefore old enough before any hold that it has not heard of.

## Tests
The scenario `history-is-kept-while-cut-off`, and the mutant `bug-history-expires-while-cut-off`.

## Cost
A site that is cut off keeps its history until it heals.
