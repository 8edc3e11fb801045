# K53: the limits called bugs unfixable

- **Found by:** [an independent check](../../measurements/changed-fault-tests.md#what-no-build-can-fix).
- **How it showed:** `docs/limits.md` said of seven bugs that the facts no longer exist anywhere. That was wholly sound only for known-22 and known-38. Other bugs stood among its delays and sizes.
- **Cause:** A bug moved to the limits once any part of it could not be fixed.
- **Fix:** The other five are known issues again, with the mark `known.Bug`. So are the delays and refusals that break a promise. No bug was fixed by this.
- **Cost:** None.
- **Test:** None, as it is a document.
