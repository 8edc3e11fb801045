# security-2: a site that healed gave a walled or revoked person the new text, and took their edits

Found by an independent check of f9f5be0.

Also promises-1.

## How it showed
A site was cut off, and a wall or revocation was confirmed at the other two. For up to a second after the heal, it served what had been written since, and acknowledged the person's edits.

## Cause
Nothing tied the list of walls to the shards. It was repaired every 500 ms, while the shards resumed at once, and it counted as complete for ever after a start.

## Fix
- Every message between replicas, every call within a site and every answer to a probe has a 48-bit checksum of its sender's list. The receiver keeps it waiting until it has all of that list, and asks for it at once.
  A confirmed record is at a node in every quorum ([security-3](security-3.md)), so it reaches each node before any later edit does. No clock is involved.
- A node that learns of a record tells the others before its checksum changes, so nothing waits while links work.
- A node knows up to when its list is whole. A change waits up to 0.7 s for a list that is under 1.5 s old, and otherwise gets 503. Reads never wait.
  A confirmation waits until each node that lacks the record has no such list, which the nodes that have answered it can tell. So nothing that is sent after a confirmation is logged anywhere.
  That also stops a revoked administrator from lifting a wall or making a share at a site that is cut off, which would have spread at the heal. Such a site still takes revocations and walls.

## Tests
`TestHealedSiteHasTheWallBeforeTheNewText`, `TestHealedSiteTakesNoEditOfARevokedCredential`, `TestSiteThatWasJustCutOffLogsNoEditAfterARevocation`, `TestCutOffSiteTakesRightsAwayAndGivesNone`, `TestShutOutUserStaysOutAtASiteThatHeals`;
on virtual time, `policy/gate_test.go`, `TestNoNodeAllowsChangesByAnOldListOnceARecordIsConfirmed` and `TestListIsCurrentAgainOnlyWithWhatItMissed`.

## Cost
- A site that missed a record resumes one round trip later. Up to 16 MB of messages wait, outside the shares of the budget, and any more are lost.
- Those messages are up to 9 bytes longer, unless the list is empty. Each node passes each record to every other, and answers every comparison.
- A secure site that is cut off answers 503 to a change before it looks at it, even to a retry or a malformed one.
- Just after a node falls silent, a confirmation takes up to 1.5 s more, where it took up to 1 s. That rests on the rates of the nodes' monotonic clocks.

## Found by an independent check
With 9,000 shares in the list and more coming at all three sites, no edit was acknowledged anywhere, for as long as the load lasted (real processes on three cores, links of 40 to 120 ms, no fault).
- While records keep coming, two lists differ in most buckets, so every comparison was answered with most of the list. A comparison now names the last stamp that the asker has covered, and gets only what was added since (`growth.go`). An answer of over 1,000 records goes to a node at most twice a second.
- Every request that waited for a list started a comparison of its own. There are now at most 25 a second, so such a request may wait 40 ms more.
- A message whose stamp was forgotten, or never learned, was lost and not delayed. It is now also delivered once the list has all that was confirmed before it came.

The same load then reached 20,000 shares, with a site cut off and healed on the way, and edits went on, at 165 ms at most once it had healed.
`TestStreamOfRecordsDoesNotHaveALongListSentOverAndOver`, `TestWaitingRequestsDoNotFloodTheOtherNodes` and `TestMessageWithAForgottenStampOnlyWaits` each failed before.

It also found [security-new-4](security-new-4.md).

With shares coming at every node, single nodes and groups of two, Northmoor was cut off, paused, killed and started on empty disks. No edit at the other two sites failed, and none took over 155 ms.

## Found by a second independent check
Cursors travelled without a stamp. For a round trip after a heal, an open watch gave someone behind a wall the names and places of those who were working in the matter since.
Cursors now have one (`TestHealedSiteHasTheWallBeforeTheNewCursors`, which failed in two runs of two). So has the audit log, though 15 heals did not show a leak there. Reports of the pool's figures have none.

The gate and `covered` held, by reading, against stamps that recur when sign-outs are forgotten, a peer on an old disk, news that is lost and answers that are held back.
The black-box `policy` and `erase` loads, which also ask through MCP, passed on new seeds with single nodes and groups, long absences, empty, old and damaged disks, and a wrong clock.
