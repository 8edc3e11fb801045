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

## Requests that name no base
The 410 for an old base cannot catch these. The author of the fix noted the first three, and the last was found in mending them.

| How it showed | Fix |
| --- | --- |
| A repeated accept or reject got 404. | If the suggestion is not open and has no known verdict, it gets 410. The node cannot know which verdict it had. |
| A reply's retry was not marked as a duplicate. | A reply that the text has is not logged again. It is a duplicate, or gets 409 if it differs. |
| A revert whose suggestions had all been decided made them again. | It looks for their verdicts in the history. Where that has a hole, nothing before it can be undone either. |
| The retry of an accepted suggestion was told `pending`, if only the verdict's record was gone. | It gets 410 unless the text has it open. |

All four showed without the fix, in a test on real processes that took either the first answer or 410. The stricter one below has replaced it.

Cost: in a document from before such an override, a decision about an ID that never was gets 410 too, and a revert reads its caller's entries back to `since`.
Everywhere, a reply reads the replies once more, and a revert, a decision that gets 404 and the retry of a pending suggestion each look up three more IDs.

## What the fix brought in
A tester of the fix got 409 for a first revert `ann:7`, since Ann had a suggestion of her own named `ann:7~9`. A revert now knows its suggestions by their reason too: `TestARevertIsNotRefusedForAnIDThatItDoesNotNeed`.

## The history has the IDs
A tester of the fix retried a revert that had found nothing to undo. It was not marked as a duplicate, and suggested undoing an edit that was made after the first answer. Nothing is charged or lost.
Such a revert leaves no suggestion, no verdict and no entry in the history's index, so once its record was given up the retry looked like a new request.

But the segments under that index hold every edit, with its ID and its key, and a text is copied with the segments behind its image. A node now searches them before it gives up (`node/forgotten_ids.go`):

| request | if the segments have it | if not |
| --- | --- | --- |
| a revert | a duplicate | carried out, unless they have a hole since its time and it would suggest something: that gets 410 |
| a decision about a suggestion that is not open | 200 or 409, by the verdict | 410 |
| an edit, a suggestion or a comment on an old base | a duplicate if the key is the same, with the suggestion's state | 410 |

Tests: `TestAnEmptyRevertWhoseIDWasGivenUpIsNotCarriedOutAnew`, `TestAnEmptyRevertThatTheHistoryLacksTooIsNotCarriedOutAnew` and `TestRetriesWhoseIDsWereGivenUpGetTheirFirstAnswers`.

Cost, only in a document from before such an override: each of these requests reads segments, a decision all of them, and gets 503 while they are being copied. A new revert cannot reach back across a hole, or into expired history.

## An outdated suggestion
A tester of the last fix found two wrong answers about a suggestion whose verdict, outdated, was given up. The retry of its `if_unchanged` edit said `pending`, which that fix had brought in. And an accept got 503 for ever, as it had before.
Both waited for the record of a verdict that is not given twice. They now read it from the suggestion's own pin: `TestASuggestionWhoseVerdictWasGivenUpStaysOutdated`.

## A time in the future
The search for a revert began a day before its time, so it missed an empty one whose time lay further in the future. It now takes in all the history that is held: `TestAnEmptyRevertSinceAFutureTimeIsNotCarriedOutAnew`.
That costs a revert up to a second, in a document from before such an override. If the second is not enough, it searches as before, or a document with a long history could never have another revert.

## A base
The same revert was still carried out anew if a hole in the history hid it and its time was beyond the hole's end. A revert may now name a `base`, and our clients always do.
It undoes no edit that the base lacks, and its first edit is logged on that base, so a retry is a duplicate or gets 410, as any edit's is: `TestAnEmptyRevertWithABaseThatTheHistoryLacksIsNotCarriedOutAnew` and `TestARevertLeavesAloneTheEditsThatItsBaseLacks`.

Without a base, in the hole's case, no disk has a trace of the first request, so its retry cannot be told from a new revert. But the node knows that it cannot know.
It gives 410 to every revert without a base that it does not find, unless it has searched the whole history, and says to send a base: `TestAnEmptyRevertWithoutABaseThatTheHistoryLacksIsNotCarriedOutAnew`.
The cost is that such a document takes new reverts only with a base from then on.

- Refusing only a time that is still in the future would miss a retry that comes after that time, which is the one that can suggest something.
- Refusing such a time in the first request would end the case, but the contract allows one, and a client's clock may be fast.
