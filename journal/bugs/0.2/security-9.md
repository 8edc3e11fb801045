# security-9: a reader's watches of a range passed the budget

Found by an independent check of f9f5be0.

## How it showed
One reader opened 240 watches of the whole 3 MB contract as a range, and read none.

## Cause
Each watcher of a range has its own reset, which nothing counted.

## Fix
A large reset counts against its reader's name until it has been written, or the watch ends. With 32 MB unread, a new watch gets 503 at once, and a later reset waits.

## Tests
`TestUnreadRangeWatchesOfOneReaderStayWithinTheBudget` (long). The reproduction peaked at 135 MB.

## Cost
Watchers that share a name, and open large ranges all at once, may have to try again. The 32 MB are outside the shares of the budget.

## Tried and failed
Counting resets among the answers, which are given back only by a collection. Each refusal then waited for three collections while it held one of the document's four turns for ranges.

## Found by an independent check
It was broken in two ways, with a budget of 512 MB.

- A reset was counted by its text, and a control character takes six bytes of JSON: the attack `range-watches` reached 668 MB. It now counts as it is sent, and an event that would not fit in the memory for answers gets 413.
- Each watcher also has its own copy of a change. One paste of 4 MB into a range with 240 watchers reached 1.0 GB (`range-changes`). A large change now counts like a reset, and stays in the backlog while its reader has no room.

The attacks then peaked at 349 and 340 MB. The tests are `TestAResetCountsAsLongAsItIsInJSON` and `TestAPasteWaitsForWatchersOfARangeWhoseNameHasTooMuchUnread`. A watcher that must wait tries again within half a second.

## Independent check
`TestARangeAlwaysEqualsTheOracles` was run with a bound of 400 bytes, so that changes had to wait 400,000 times. Watchers got more resets, and every one reached the last version with no wrong text.
