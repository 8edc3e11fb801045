# disks-3: a document whose image was damaged at all three sites waited for ever

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
By reading, and then staged: each site asked the other two for the text, though each had the whole history.

## Cause
The only cure for a damaged image was another site's.

## Fix
Once both other sites have said that they lack the text too, a site replays its history into a new image, conflicts included (`document/remake.go`). It goes on asking meanwhile, and tries again each minute.

## Tests
`TestATextThatIsDamagedAtAllSitesIsMadeFromItsHistory`, `TestAnImageThatNoSiteHasIsMadeFromTheHistory`.

## Cost
The document answers 503 for as long as the replay takes, and the replayed text is not counted against `--memory`.
If the start of the history has expired, the conflicts that were still open from before then are gone. A site that cannot reach both others goes on waiting, as does a document whose history is damaged at all three sites too.
