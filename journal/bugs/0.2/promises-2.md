# promises-2: a cut-off site gave an old backup, redline, earlier text, list or ledger as if it were current

Found by an independent check of f9f5be0.

Also found as clients-5, clients-18, replication-14 and operator-6.

## How it showed
At a site that was cut off, `quillmesh backup` succeeded, and replaced a good zip with one that lacked acknowledged edits and held an erased document.
Redlines, titles, named versions, the list of documents and the ledger answered 200 with old facts and no mark. `earlier TIME` gave a text without a clause that had been acknowledged by then, and `--restore` deleted that clause.
Ending a share that stood got 404.

## Cause
Freshness was left to each handler. Those that read one text passed its staleness on. Those that read several things, or no text, had nothing to ask.

## Fix
A replica answers a new request, `Staleness`, and `Node.Staleness` gives the worst of the shards concerned. In the table of routes, `marked` takes that bound before the handler reads anything, and `onlyFresh` waits for it to pass the request's start (`api/staleness.go`).
A text can lag behind its replica while it is merged, so `readPart` also counts each text's own age, and reads again where the answer must be fresh.

- Marked: the list, titles, named versions, redlines, earlier texts, styles, catch-ups, ledgers, spend, and creating a document that exists.
- Shares, walls and revocations are marked by the age of their own list, and ending one gets 404 only after a new comparison with another site. The audit log has no bound, and says only whether the node is alone.
- Always fresh: the zip, a Word file (unless `at` names its version), the text at a time, and the read that a new title replaces.
- The Go client asks for `fresh` wherever its result has no field for `stale`. `Find`, and so `quillmesh list` and MCP's `list_documents`, give `stale`.

## Tests
`TestNoRouteOfACutOffSitePassesOldFactsAsCurrent` walks every route. `TestAZipIsNeverTakenAtACutOffSite`, `TestCommandsAtACutOffSiteMoveOnOrSayThatItIsStale` and `TestTheTextAtATimeIsNotTakenFromACutOffSite` are the reproductions.

## Cost
A zip, an export, the text at a time and setting a title take one more round trip to the nearest site. The first three are 503 at a cut-off site, as are `pool --ledger`, `spend` and `export --named`; they move on to the next `--url`.
Each marked request asks its shards once more, within the site. The Go client's `Find` returns a `DocPage`.
