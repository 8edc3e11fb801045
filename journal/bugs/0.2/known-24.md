# known-24: some memory was outside the budget, and some features had never been attacked

Found by an independent check of f9f5be0.

## How it showed
Watches of ranges did pass the budget: see [security-9](security-9.md). The new attacks `cursors`, `shares`, `releases` and `model-calls` did not: at 512 MB they peaked at 248, 126, 257 and 219 MB.

## Cause
See there, and [bounds-1](bounds-1.md).

## Fix
The same.

## Tests
Those attacks, and `quillmesh attack --nodes 2` for node groups.

## Cost
The shares still add up to more than the heap, so several hostile credentials together may pass the budget. The log that is kept while history is missing was not attacked.
