# security-1: a request that was begun before a revocation read and deleted what was written after it

Found by an independent check of f9f5be0.

## How it showed
An editor kept two bodies open with white space, was revoked or walled off, and finished them ten seconds later.

## Cause
The caller was checked once, when the headers arrived. Only some streams looked again.

## Fix
The router does it for every route (`api/lapse.go`), and so for the express lane and for MCP's tools: at the headers, after the body, and before each write of the answer.
That covers cursors, ledgers and backups, which went on. A batch checks each edit's document again before it answers, and a list each document.
A change whose right ended while it waited gets 503, since a 4xx would say that it was not made. A revocation also ends the context of the credential's requests, and their unread answers.

## Tests
`TestRequestBegunEarlierEndsWithItsRight`, `TestEveryBodyIsFollowedByAnotherCheck`, `TestWallThatComesWhileARequestWaitsKeepsItsAnswerBack`, `TestRevocationEndsAnAnswerThatGoesUnread`.

## Cost
Two more checks for each edit, in memory; not measured. A replica does not check again: an edit that was allowed, and then waits there (for up to 3 s), is applied.

## Found by an independent check
A revocation that came between the check of a watch's event and its last write left a gzip stream without its end, which `TestStreamsAreBoundedAndEndWithTheirCredential` met about once in 300 runs.
Events of up to 64 KB are now checked once, and written whole: `TestRevocationDuringAnEventEndsACompressedWatchProperly`.
It also found [security-new-1](security-new-1.md).
