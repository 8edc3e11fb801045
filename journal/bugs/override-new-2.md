# override-new-2: four faults after an override that gives up dedup records

Found by a tester of the fix of [override-new-1](override-new-1.md). Each needs two disks to be lost while the third site is catching up.

| How it showed | Cause | Fix | Scenario or test |
| --- | --- | --- | --- |
| After a second override or a restore, retries that had got 410 were charged again. | The 410 held only on the timeline of the hole. | It holds on every later one that the view remembers, up to 256. | `override-without-the-ids` |
| If the survivor restarted just after an override by two sites, the shard refused every edit until the third site came. | A pair gave up records only in the override's own view. | It does so in any view, if the third site has been out ever since. | `override-by-two-and-a-restart` |
| Ledger rows from before the survivor's absence were lost. | An install overwrote the records that were not yet archived. | The install's batch keeps them as spares, which are archived if no site has the final ones (`dedup/spare.go`). | `override-keeps-earlier-records` |
| A revert's retry made its suggestions again, and they could not be accepted. | A revert takes the newest version as its base, so it never gets the 410. | It makes none if the text has its suggestions. | `TestARevertWhoseIDWasGivenUpMakesItsSuggestionsOnce` |

Archiving the records before the install would not do: in a quiet shard the latest are not final, and the install would wait for a write.

## Cost
One more row in an install's batch, until the backfill has passed it. A revert lists its author's suggestions once more.

## Not fixed
Other requests that name no base cannot be told from new ones, if their records were given up. None of them is charged.
A repeated accept or reject gets 404. A reply's retry is listed once, but not marked as a duplicate. A revert whose suggestions were all rejected makes them again.
`TestBugAnAcceptWhoseIDWasGivenUpCannotBeRepeated` shows the first.

## What the fix brought in
A tester of the fix got 409 for a first revert `ann:7`, since Ann had a suggestion of her own named `ann:7~9`. A revert now knows its suggestions by their reason too: `TestARevertIsNotRefusedForAnIDThatItDoesNotNeed`.
