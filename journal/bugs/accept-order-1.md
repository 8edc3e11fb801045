# accept-order-1: an accepted suggestion landed before words that were typed just ahead of it

**Fixed.** Noticed during the checks of earlier fixes, and at first called no bug. A tester of those fixes raised it again.

## How it showed
Ann suggests 45 for the 30 of "pay 30 now", and then types "$" before the 30. The list shows that, but the accept gave "pay 45$ now" in 7 of 9 tries. No conflict was listed, since both edits are hers.
The contract gives no order to inserts at one place, but the reviewer had been shown another result.

## Cause
A suggestion is accepted on its author's base, where the two inserts have the same neighbours. Their edits' keys, which are hashes, broke the tie.

## Fix
If the suggestion's margins show words just before it, the deciding site sets the top 16 bits of the acceptance's key (`review/order.go`). If they show words just behind what it appends to its quote, it clears them.
The key is in the log, so the merge, its conflicts and the formats are unchanged. Whatever recognises an acceptance by its key tries each. [accept-order-2](accept-order-2.md) refined those keys.

One key cannot go both behind some typed words and ahead of others. So an edit may list the patches that are ordered by its key's complement (`text.Edit.Ahead`). That takes one spare bit in a segment and in an image, and nothing in any other edit.
The engine's random histories give a fifth of their patches that bit.

## Tests
`TestAnAcceptedSuggestionLandsWhereItWasListed` compares 5,000 random cases with what the list promised. `TestAnAcceptedSuggestionFollowsWhatWasTypedJustBeforeIt` runs on real nodes, with a retry and a catch-up.
`TestARewriteLandsBetweenWhatItsAuthorTypedAtBothItsEnds` and `TestARewriteAmidItsAuthorsTypingStillConflictsWithWhatAnotherTypedAndDeleted` are for words at both ends.

## Cost
Such an acceptance has 48 bits of hash, and its dedup record 16. Those tell it from another suggestion's under the same ID.

## What is left
- Two patches at one offset are one insert, since the merge rule names an origin by its edit. If words are typed between two quotations that both write where they meet, the suggestion is outdated.
- About once in 65,000 times, the typed words' own key has the furthest top bits already, and the hashes decide.
- A suggestion of format 8 has no margins to show the typing.

## Options that lost
A suggestion that had to go both ways was at first accepted on the newest text, if a search showed that it had no rival. That left the wrong order wherever it had one.
A whole key for each patch would add eight bytes to every insert in the window. Always accepting on the newest text gives the right order, but hides whoever else has been there: see [known-2](known-2.md) and [documents-new-5](documents-new-5.md).
Putting the new words behind the deleted ones makes two patches of one, so a conflict could list the deletion without them.

## `if_unchanged` is not affected
A tester saw "45$" from such an edit too. It is applied at once on its base, like one that merges, and no list has shown anybody an order. "$" was typed outside its words, so they are unchanged.
The contract asks only that both inserts stay between the neighbours that their authors saw, and that the place is a conflict if the authors differ.
On real nodes, 10 of 24 such edits gave "45$". All 12 where another author had typed the "$" were listed as a conflict.
