# bounds-2: in a node group, answers on their way to a neighbour were not counted

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
With two nodes at each site and a budget of 512 MB, the attacks `range-watches`, `escapes` and `tools` took a node to 562, 717 and 643 MB. Single nodes had held.

## Cause
The node that hosts a document packed any number of large answers at once, some as JSON, and for a caller with no name. The neighbour could refuse them only once they had arrived.

## Fix
A call carries its caller's name. A message of over 256 KB waits for room in a new share, `forwards`, and counts there until it has been sent and collected. An excerpt no longer travels as JSON.

## Tests
`TestMessagesThatAreStillOnTheirWayKeepANameFromPackingMore`. The attacks then passed on eight cores, with peaks of 201, 446 and 414 MB.

## Cost
A call within a site has one more field. On a small budget, many large reads through a neighbour wait for collections, and get 503 after 3.4 s.

## Independent check
The test fails without the fix. [Searches had been left out](bounds-3.md). With the default budget and no security, 150 whole reads of 3 MB at once were all answered in node groups, as were 550 reads and watches of ranges.
