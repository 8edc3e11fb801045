# security-9: a reader's watches of a range passed the budget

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
