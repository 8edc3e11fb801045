# accept-order-1: an accepted suggestion landed before words that were typed just ahead of it

**Fixed, unless one suggestion meets typing both before and behind, or follows [another acceptance](accept-order-2.md).** Noticed during the checks of earlier fixes, and at first called no bug. A tester of those fixes raised it again.

## How it showed
Ann suggests 45 for the 30 of "pay 30 now", and then types "$" before the 30. The list shows that, but the accept gave "pay 45$ now" in 7 of 9 tries. No conflict was listed, since both edits are hers.
The contract gives no order to inserts at one place, but the reviewer had been shown another result.

## Cause
A suggestion is accepted on its author's base, where the two inserts have the same neighbours. Their edits' keys, which are hashes, broke the tie.

## Fix
If the suggestion's margins show words just before it, the deciding site sets the top 16 bits of the acceptance's key (`review/order.go`). If they show words just behind what it appends to its quote, it clears them.
The key is in the log, so the merge, its conflicts and the formats are unchanged. Whatever recognises an acceptance by its key tries all three.

## Tests
`TestAnAcceptedSuggestionLandsWhereItWasListed` compares 5,000 random cases with what the list promised. `TestAnAcceptedSuggestionFollowsWhatWasTypedJustBeforeIt` runs on real nodes, with a retry and a catch-up.

## Cost
Such an acceptance has 48 bits of hash, and its dedup record 16. Those tell it from another suggestion's under the same ID.

## What is left
- An edit has one key. So a rewrite that changes the start of its quote and appends to it cannot go both after the words typed before and ahead of those typed behind: `TestBugARewriteLandsBeyondWordsThatWereTypedAtBothItsEnds`.
- If the words before it came from an acceptance whose key is just as extreme, the order is left to chance: [accept-order-2](accept-order-2.md).
- About once in 130,000 times, the typed words' own key is still more extreme.
- A suggestion of format 8 has no margins to show the typing.

## Options that lost
Neither was built. Accepting on the newest text gives the right order, but hides whoever else has been there: see [known-2](known-2.md) and [documents-new-5](documents-new-5.md).
Putting the new words behind the deleted ones makes two patches of one, so a conflict could list the deletion without them.
