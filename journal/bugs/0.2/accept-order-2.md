# accept-order-2: an accepted suggestion could land before the words of an earlier acceptance

## How it showed
An independent check of the fix of [accept-order-1](accept-order-1.md) found it. It is older than that fix.
In "We pay 30 now", Ann suggests 45 for the 30, and separately "I pay $" for "We pay ". She types "1. " at the start, and the second suggestion is accepted.
The list then shows "1. I pay $45 now", but accepting the first gave "1. I pay 45$ now" in 15 of 40 tries.

## Cause
Each suggestion has words just before it, so both acceptances got a key with the top 16 bits set (`review/order.go`). The rest of their hashes broke the tie.

## Fix
The top 16 bits now have one of their 32 highest values. The deciding site reads the keys of the acceptances that took the same side at that place (`UnseenAt` in `text/surroundings.go`), and takes the first value that passes them all.
Whatever recognises an acceptance by its key tries all 65, which include those of earlier builds. The merge is unchanged, so old logs give the same text.

## Tests
In `review`: `TestAnAcceptanceFollowsTheWordsOfAnEarlierOne`, and `TestSuggestionsThatTouchLandWhereTheyWereListed`, which compares 5,000 random histories of up to five suggestions with what the list promised.

## Cost
An acceptance that has new words beside it reads the leaves there once more.
The values run out after a chain of 32 that each had to pass the one before. The next is then outdated, rather than put on the wrong side.

**Replaced:** an acceptance is now [applied to the newest text](../../decisions/acceptances.md), where its words tie with none that its reviewer saw.
