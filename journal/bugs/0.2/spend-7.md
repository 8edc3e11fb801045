# spend-7: refused model calls stopped a cut-off site's reads

Found by an independent check of f9f5be0.

## How it showed
Forty agents retried their calls at a site that was cut off. After 30 s it answered reads of a large text with 503 `overloaded`.

## Cause
A call that got 503 kept all its memory for up to 84 s, while the gateway tried to cancel its hold. Texts are read from the same share.

## Fix
Such a call drops its request at once, and keeps 8 KB.

## Tests
`TestACutOffSiteServesReadsBesideRefusedModelCalls` (`internal/check/spending`, tag `long`).

## Cost
None. Each refused call still counts for those 8 KB, so far more of them could fill the share again.

## Independent check
A reading of the fix found no way past it. Its long tests were not run again.
