# operator-10: the text at a time, and an entry's `version`, depended on the site and could hold later changes

Found by an independent check of f9f5be0.

## How it showed
At the time of Ann's change, one site's text also had Bob's, which came 60 ms later. `history?at=V` gave an entry whose `version` had an edit that V lacks.

## Cause
Both were a prefix of the site's own order of replay.

## Fix
All sites index in [one order](operator-9.md), which goes by time where edits were concurrent. An entry's `version` has only edits of the version that is listed.

## Tests
`TestAnEarlierTextIsTheSameAtEverySite`, which failed before the fix, and `TestConvergedSitesGiveOneVersionForATimeAndOneUndoing`.

## Cost
See [operator-9](operator-9.md#cost).
