# A restore took a cut-off node's stale copy, or copies from both sides of an override

Status: fixed. Found by an independent check, as operator-3 and operator-8.

## How it showed
In the first, 20 edits from before the printed time were missing. In the second, the restored cluster never started.

## Cause
A site's copy was chosen by its last date alone.

## Fix
A copy counts only up to when it was last fresh. A fork that gave something up is crossed only once two sites have shipped every part since. So a cut-off site no longer counts as one of the two, and an override is in the backups only once a second site has shipped.

## Tests
`TestACutOffNodesCopyDoesNotPassForItsSitesLatest`, `TestARestoreCrossesAnOverrideOnlyOnceTwoSitesHaveShippedSince`.
