# files-11: a footer that a reply changed under 0.3 kept a wrong reference

**Found by** a tester of the fixes, on real nodes.

**How it showed.** After an upgrade and a renumbering, the footer named the old number.

**Cause.** The fix of [deal-20](deal-20.md) took any header that the document holds to have its references recorded.

**Fix.** One that has none is renumbered from its XML.

**Cost.** None.

**Test.** `TestAHeaderThatAnEarlierBuildHeldWithoutItsReferencesIsRenumbered`.
