# accept-order-2: an accepted suggestion can land before the words of an earlier acceptance

Still open.

## How it showed
An independent check of the fix of [accept-order-1](accept-order-1.md) found it. It is older than that fix.
In "We pay 30 now", Ann suggests 45 for the 30, and separately "I pay $" for "We pay ". She types "1. " at the start, and the second suggestion is accepted.
The list then shows "1. I pay $45 now", but accepting the first gave "1. I pay 45$ now" in 15 of 40 tries.

## Cause
Each suggestion has words just before it, so both acceptances get a key with the top 16 bits set (`review/order.go`). The rest of their hashes break the tie.

No fix has been tried. The top bits might grow with the number of acceptances, but whatever recognises an acceptance by its key would have to allow for that.

## Tests
`TestBugAnAcceptanceLandsBeforeTheWordsOfAnEarlierOne`, in `review`.
