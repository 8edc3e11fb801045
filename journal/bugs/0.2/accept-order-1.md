# accept-order-1: an accepted suggestion landed before words that were typed just ahead of it

**Fixed.** Noticed during the checks of earlier fixes, and at first called no bug. A tester of those fixes raised it again.

## How it showed
Ann suggests 45 for the 30 of "pay 30 now", and then types "$" before the 30. The list shows that, but the accept gave "pay 45$ now" in 7 of 9 tries. No conflict was listed, since both edits are hers.
The contract gives no order to inserts at one place, but the reviewer had been shown another result.

## Cause
A suggestion is accepted on its author's base, where the two inserts have the same neighbours. Their edits' keys, which are hashes, broke the tie.

## Fix
If the suggestion's margins show words just before it, its acceptance says that the patch goes behind (`text.PatchSide`, `review/order.go`). If they show words just behind what it appends to its quote, that goes ahead.
The merge orders siblings by that side first, and then by key. That takes two spare bits in a segment and in an image. No older entry has either, so those merge as they did.
Keys still order two acceptances that take one side: see [accept-order-2](accept-order-2.md). The engine's random histories give each bit to a fifth of their patches.

## Tests
`TestAnAcceptedSuggestionLandsWhereItWasListed` compares 5,000 random cases with what the list promised. `TestAnAcceptedSuggestionFollowsWhatWasTypedJustBeforeIt` runs on real nodes, with a retry and a catch-up.
`TestARewriteLandsBetweenWhatItsAuthorTypedAtBothItsEnds` and `TestARewriteAmidItsAuthorsTypingStillConflictsWithWhatAnotherTypedAndDeleted` are for words at both ends.

## Cost
Such an acceptance has 48 bits of hash, and its dedup record 16. Those tell it from another suggestion's under the same ID.

## What is left
- Two patches at one offset are one insert, since the merge rule names an origin by its edit. If words are typed between two quotations that both write where they meet, the suggestion is outdated.
- A suggestion of format 8 has no margins to show the typing.

## Options that lost
The first fix only set or cleared the top 16 bits of the acceptance's key. About once in 65,000 times the typed words' own key had those bits already (`TestNoKeyOfTypedWordsGetsPastAnAcceptance` (removed in 3f84afa9)).
Keeping other edits' keys out of that range would have changed the key of a retry across an upgrade. A list of offsets for each side added 65 bytes to what every edit allocates.
A suggestion that had to go both ways was at first accepted on the newest text, if a search showed that it had no rival. That left the wrong order wherever it had one.
A whole key for each patch would add eight bytes to every insert in the window. Always accepting on the newest text gives the right order, but hides whoever else has been there: see [known-2](known-2.md) and [documents-new-5](documents-new-5.md).
Putting the new words behind the deleted ones makes two patches of one, so a conflict could list the deletion without them.

## `if_unchanged` is not affected
A tester saw "45$" from such an edit too. It is applied at once on its base, like one that merges, and no list has shown anybody an order. "$" was typed outside its words, so they are unchanged.
The contract asks only that both inserts stay between the neighbours that their authors saw, and that the place is a conflict if the authors differ.
On real nodes, 10 of 24 such edits gave "45$". All 12 where another author had typed the "$" were listed as a conflict.

**Replaced:** an acceptance is now [applied to the newest text](../../decisions/acceptances.md), where its words tie with none that its reviewer saw.
