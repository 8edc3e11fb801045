# stale-lists-1: `wall`, `share`, `credentials` and `audit` gave a cut-off site's old list as if it were current

Found by a tester of the operator's tools. The author of the fix found the same in the editor.

## How it showed
With one site cut off, a wall was raised, a share made, a name revoked and a document erased. At the cut-off site the four commands showed none of that, and gave no warning.

## Cause
The node marks these answers, but the Go client dropped the mark. [promises-2](promises-2.md) had missed them.

## Fix
`Walls`, `Shares` and `Credentials` return a `Page`, which has `Stale`, and `Audit` returns the mark too. The commands warn on standard error, as `list` does.
They do not move on to another site: a cut-off site's audit log is the only one with its latest records, so it must stay readable.
The editor's lists of documents, shares, walls, credentials and audit records dropped the mark too, and now show it. The TypeScript client takes an `onStale` for that, as do its lists of suggestions, conflicts, comments and history.

## Tests
`TestTheOperatorsListsSayThatACutOffSiteIsStale`, and "a list from a stale site says so" in `web/test/client.test.ts`.

## Cost
Those four functions of the Go client have other results.
