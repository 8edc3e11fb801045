# history-says-stale: a history said `stale` on a healthy cluster

## How it showed
Noticed now and then during the checks of earlier fixes. Promise 6 says that sites which reach each other are not stale.

## Cause
The wait for the index was counted twice: once by the node that made the page, and again as part of the whole call. It was counted even if no edit had come meanwhile.
So a wait of half a second was enough. The lists of suggestions, comments and conflicts also counted their waits.

## Fix
A history is as fresh as the last moment at which the version that it waited for was the document's newest. Every list counts back from when its question came, and the call's time is added once.

A page that lacks an edit which was acknowledged over a second before the answer still says so, as it must. That takes a busy document and a long wait.

## Tests
`TestAWaitForTheIndexMakesAHistoryStaleOnlyIfItLacksAnEdit`, on real nodes with a slow index.

## Cost
None.
