# backup-cut-off: `disk save` at a cut-off site succeeded, with text that had been erased

**Fixed.** Found by a tester of the operator's tools.

## How it showed

A document was erased while one site was cut off. Twenty seconds later `disk save` there succeeded without a word, and its copy had the text. The zip was refused, as promised.

## Cause

The route only marked its answer as stale, in a header that no file keeps.

## Fix

It is fresh or 503, like the zip.

## Test

`TestNoRouteOfACutOffSitePassesOldFactsAsCurrent` now asks for the disk too.
`TestOneCopyBesideTwoEmptySitesWaitsForAnOverride` took its old copy at a cut-off site. It now takes it just before the cut, and the copy lacks the same edit.

## Cost

A site that is alone cannot be saved while it runs. Its stopped nodes' data directories can be copied.
