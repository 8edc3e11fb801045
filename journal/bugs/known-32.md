# known-32: a site that is cut off during a refill cannot serve the texts that it has not copied

Known since [texts were copied apart from snapshots](../chunks.md), and listed by an independent check of f9f5be0. **Open. No fix has been built.**

## Is the contract broken?
Yes. Promise 6 says that a site which is cut off "still serves reads, marked stale". This one has said that it is ready, and answers 503 `behind`. No answer is wrong, and nothing is lost.
It takes an absence long enough to need a snapshot, and then a cut from both other sites before the text is copied. By a reading of the code there are three cases.

| before the snapshot, the text was | |
| --- | --- |
| in memory | It is served, marked stale (`Set.Inherit`). |
| not on the disk: the site was wiped, or the document is new | The site has nothing to serve. It could only put off being ready until it has every text. But it must be ready within 3 s, in which 25 MB/s bring under 75 MB. **For a larger cluster no build can keep both sentences.** |
| on the disk, and not in memory | 503, though the old chunks are still there. This could be fixed. |

## What the third case would take
`seekEarlier` already makes the text from before a gap, for one that an override gave up. Calling it when a site is cut off would be a small change, and a wrong one:
- It makes the version at which the gap begins. After a second snapshot that can be older than a text which this node has served, and a plain read must never go backwards.
- The old manifest is gone with its record, so it replays from the first edit. That takes minutes for the contract.
- Its text is not counted against the node's memory, and never leaves. A client that read every document could take the node past its budget.

A sound fix keeps each old manifest until its gap is filled, and loads that as any other text, with its turn in memory.

## Test
`TestBugASiteThatIsCutOffDuringARefillServesNoRead` shows the second case.
