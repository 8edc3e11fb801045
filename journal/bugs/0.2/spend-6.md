# spend-6: one slow clock ended holds early, and had a call charged in full

Found by an independent check of f9f5be0.

Also known-35.

## How it showed
One clock was 90 s slow, and another site paused for 3 s. A call of 28 tokens that began meanwhile was charged 100,096, and a reservation for a minute was gone in 7 s.

## Cause
Expiries were set by the earlier of the two clocks that were heard. When the third site returned, the middle clock was 90 s later.

## Fix
An expiry is set by the middle of all three clocks, with the absent site's carried forward from its last reading. If that site was never heard, the later of two is used. Holds still end by the earlier. A renewal never shortens a lease.

## Tests
`TestOneSlowClockEndsNoHoldEarly` (`internal/check/spending`), `TestAHoldIsNotMadeByASlowClockWhileTheThirdSiteIsAway` (`pool`).

## Cost
At a node that has never heard the third site, one fast clock makes abandoned holds last that much longer, until their day ends at most.

## Independent check
The original reproductions pass, and the tests that replace them differ only in names and comments. A reading of the fix found no way past it.
