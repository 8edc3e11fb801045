# spend-12: reserving on missing documents switched off `agent_limit`

Found by an independent check of f9f5be0.

Also known-16.

## How it showed
An agent reserved a token on each of 2,100 names that did not exist, which filled its shard's table of spenders. A hold that it made next did not name it, and paid for an edit of 900,000 tokens under a cap of 1,000.

## Cause
A reservation was refused only for an erased document. And all that an edit cost was counted against its hold's spender.

## Fix
A reservation needs its document, or gets 404. Under a cap for agents, an edit that costs more than a hold that was not counted as its own pays like any other, and the hold is discarded. [spend-8](spend-8.md) counts the agents that a full table leaves out.

## Tests
`TestHoldsOnMissingDocumentsDoNotSwitchOffTheAgentLimit` (`internal/check/spending`), `TestReservingOnAMissingDocumentHoldsNothing` (`conformance`), `TestWhatAnEditCostsBeyondAnothersHoldCountsAgainstItsOwnCap` (`pool`). The tests in `node/holds_test.go` now create their documents.

## Cost
A client can no longer reserve before it has created the document. Such an edit as above needs room for all its cost beside its hold.

## Independent check
The original reproductions pass, and the tests that replace them differ only in names and comments. A reading of the fix found no way past it.
