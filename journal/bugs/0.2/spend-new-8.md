# spend-new-8: a model call whose usage was known was charged its whole hold

## How it showed
Found by a tester of the clients and connectors. A site was cut off while the provider worked. The agent got its answer, with a usage of 115 tokens, and sent its edit to another site. That charged 20,093, though the link was back at once.

## Cause
An edit waits for the report of the call that it names. It did not if the call's site had been dropped from the view, as though such a site never returned.

## Fix
That exception is gone. The edit gets 503 until the call is reported, or its 30 s run out and it is charged alone.

Keeping the answer from the agent until the report is saved would also do, but one at a cut-off site could then not even read what it has paid for.

## Tests
`TestAnEditWaitsForTheUsageOfACallWhoseSiteWasDropped`.

## Cost
An edit that names an unreported call of a lost site gets 503 for up to 30 s, as it did already if one node of a group was lost. A site that stays away for longer still has its call charged in full.
