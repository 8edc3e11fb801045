# known-31: history answers 503 until its whole index is made

Known since [the index was built](../../decisions/history-index.md), and listed by an independent check of f9f5be0. [Fixed](#fix) for a refill, and [open](#still-open) for a flood that starves every site.

## How it shows
After a refill, or a flood of edits, a site answers `history` and `revert` with 503 `behind` for about half a minute for each million edits: 83 to 127 s after 3,600,000.

## Is the contract broken?
No time limit is. This is from reading the contract and the code, and not from a new run.
- Each request is answered within its 5 s, with a 503 that says what to do. The work goes on between requests, so a client that asks again gets its page.
- The 3 s of promise 2 are for the text, and those of promise 6 for being ready. Neither waits for the index.
- Promise 9 says that every change can be traced, and gives no time. Nothing is lost, and no page is incomplete.

But the contract says that everything "works at any site", and for those minutes this does not. After a refill the other two sites can answer, if they have an index. After a flood none may have one. So it stays a known issue.

## What a fix would take

| option | |
| --- | --- |
| Index at all times | [Measured](../../decisions/history-index.md#what-the-main-job-pays). The first page after a flood took 39 ms, but the flood was a quarter slower, in one noisy run. It does nothing for a refill. |
| Copy the index with the history | It cures only the refill. Each site makes its own blocks, so it needs new messages and a way to join another site's blocks to later ones. |
| Index from the newest edit backwards | Only a merge tells which words an edit deleted, and that runs forwards from an image. A refilled site has only the newest image. |

## Lists from the log
Entries now [carry what they deleted](../../decisions/history-from-the-log.md), so a list that has no range no longer waits for the index.

## Fix
The index is [read from the site's own text](../../decisions/history-from-the-text.md), and also on a busy node: `TestAfterAFloodARangesHistoryHasLittleToWaitFor`.
A refilled site passes the question to another until it is ready: `TestASiteWhoseHistoryIsNotReadyAsksAnother`.


## Still open
With three nodes and their load on 8 saturated cores, a flood of 11,000 edits a second left each index about 4,000 a second. After two minutes the text had let go of the bases that it needed.
After 2,000,000 such edits, a clause's page had not come in 100 s. `TestBugAnIndexThatAFloodHasOutrunNeedsALongReplay` shows it.
By our estimate a node with under 1 GB has no memory to spare for the jobs at Peak, which ends likewise. And an upgrade from 0.2 makes every site's index afresh.

Two ways are untried: to admit edits no faster than they are indexed, and to hold back purging for the index. The first costs the flood's rate, and the second memory.

## No wait for spare time
An index with a whole job to do now runs at once, where it rested as long as it had worked, and took turns with every other document. So a flood can cost a whole core for each such document. This was not timed on real processes.
`TestAnIndexKeepsUpWithAFloodWithoutAnySpareTime` is the former marked test. The mark is now on one whose jobs get no core, since nothing yet holds a flood back for them.

## Undone
An index that waited for no spare time was tried, and undone. With it a returning site took 2.05 s on average in 15 returns, and once 3.5 s in another run. Without it, 10 returns took 1.6 s. So the fix and the test that are named above are no longer in the tree.
The 3.5 s came again without it, and had [another cause](../0.3.1/dropped-again-1.md). So it is worth trying again.
