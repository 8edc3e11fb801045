# clients-8: Go's `Price` made cached tokens free

Status: fixed. Found by an independent check.

**How it showed.** A price without `CacheRead` set that rate to 0.

**Cause.** Every rate was always sent.

**Fix.** A rate of 0 is left out, so the node gives the cache the rate of input, and refuses a price without input or output. `ZeroIsFree` sends it, and a price that was read has that where it needs it. Pointers would have broken every program that sets a rate.

**Test.** `TestNoSlipWidensASetting`.

**Cost.** A program that means a rate of 0 must say so.
