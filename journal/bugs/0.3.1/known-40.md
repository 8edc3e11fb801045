# known-40: a damaged store kept erased text (partly fixed)

[The earlier entry](../0.2/known-40.md) says how it showed, and why.

## Fix
From four minutes after its start, a node empties the folder once one other site has a full copy. It used to wait for both, or for its own refill. No replica can run on that store, so it was never one of the two copies that count.

## What is left
While no other site has a full copy, the folder may be all that is left, and its damaged blocks cannot say whose words they hold. It stays then. The minutes begin again at a restart.

## Cost
If that one site is lost too before the refill ends, there are no remains to examine.

## Tests
`TestErasedTextLeavesAStoreThatWasSetAsideThoughItsRefillLastsAndASiteIsAway`. `TestBugStoreThatWasSetAsideKeepsErasedText` shows what is left.
