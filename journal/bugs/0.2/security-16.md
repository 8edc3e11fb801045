# security-16: a slow copy of the disk kept erased text for over five minutes

Found by an independent check of f9f5be0.

Also operator-15, and part of known-40.

## How it showed
A document was erased while `GET /v1/admin/disk` was being read slowly. Its words were in the node's files five minutes later, even if the reader had been revoked.

## Cause
A scrub waits for every user of the store, and nothing ended a copy.

## Fix
A copy is broken off three and a half minutes after the start of any scrub that it meets, including one that began before it, whose old files it links to.
It also ends with its reader's right, as [every answer does](security-1.md).

## Tests
`TestSlowBackupGivesWayToAScrub`, `TestRevokedAdministratorsSlowBackupKeepsNoErasedText`, and `TestSlowBackupKeepsNoErasedText` (long).

## Cost
A copy that takes longer than that fails if something is erased meanwhile, or a shard leaves the node, and must be taken again.
Still open from known-40: a `damaged-*` folder, and a moved shard's old copy, until the site has a full copy.

## Independent check
`TestBugStoreThatWasSetAsideKeepsErasedText` (long) is for the `damaged-*` folder.
