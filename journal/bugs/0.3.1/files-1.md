# files-1: a rejected reply fixed what a typed reference means

**Found by** a tester of the fixes, on real nodes.

**How it showed.** They added a clause and typed "clause 4". We rejected both, and our own right "clause 4" was listed as wrong.

**Cause.** The first fix of [K8](K8.md) wrote a register for all that read alike, whatever was then decided.

**Fix.** The record is an object among their new words, so it comes and goes with those. A number that they have rightly changed by hand is therefore no longer listed either.

**Cost.** None.

**Test.** `TestWhatTheirTypedReferenceMeansComesAndGoesWithItsWords`.
