# One ID, one content, also while a shard moves

Status: stands.

**The problem.** The contract keeps both of two contents under one ID only if a site is lost during that race. The independent check saw both kept with no fault in force
(twice: seeds 365686574 and 238259211), while their shard moved between two nodes of a site as planned. A moved replica is a new process. It could not say which copy the old one had witnessed,
so the meeting had to assume either. We had first written that down as a limit. A contract cannot be mended by its own documents, so that was wrong.

## Options

- **Save votes on disk.** No use: the successor's disk is a copy made before the last votes.
- **The old process tells the other sites its last votes.** Two more messages on slow links, which may be cut, and a meeting that must wait for them. Not built.
- **The old process bequeaths its votes to its successor**, inside the site, once it has stopped (`node/bequest.go`). They ride on the pong that neighbours exchange anyway. Built.
  The successor waits for them, which adds a pong or two to the move. After a second, or if the old node is silent, that replica really is lost.

## What the simulator found next

Its calm runs, the only ones that forbid keeping both, had no moves. That is why it had missed this. With moves added, the bequest alone still failed 10 seeds in the first 2,608:

| what happened | the fix | seeds still failing |
| --- | --- | --- |
| A site that [carries on](no-pause.md) said that it might yet witness anything, though it had witnessed the rival | whoever witnessed one copy did not witness the other first | 7 in 4,000 |
| The successor promised an epoch, had not installed it, and a second clash came | a promise lists the ballots that its process promised and skipped | 2 in 4,000 |
| The other two met without the successor, which looked slow | wrong guess: invite it once if it had promised the present epoch | 4 in 6,000 |
| The same, while it changed hands | a member that logged neither copy is the *arbiter*, and is left out only when silent, or when it has held up a meeting | 0 in 8,000 |

Seed 706328 (at 9ae5b89, 1 in 20,000) later showed that the last rule was too narrow. B saw a clash between A and C, whose arbiter was B itself, so it met A without C, whose shard was moving.
The promises held a second clash, between A and B, and both its contents were kept. Logging through a clash had made that likelier. Now every member that is heard is an arbiter of any clash.
The story that we wrote for it (`bug-second-clash`) still failed, because the partner had seen no clash and gave C up early. So a promise says whether its maker has seen one.
We first had B refuse such a meeting instead. Under [the harsher vigil](staying-fresh.md#a-second-try-at-the-rest) that failed 77 seeds in 10,000; the rule kept fails 26, and the unsafe one 19.

**The price.** If the arbiter has really just died, the shard's writes now wait up to 1.2 s for it instead of 0.4 s. Time, for a right answer.
A site whose disk or link is so slow that it misses a whole meeting (0.9 s) counts as lost.
