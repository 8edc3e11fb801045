# An independent check of sieves, drafts and rounds

It attacked [sieves](../decisions/sieves.md), [plans made in jobs](../decisions/plans-in-jobs.md) and [the feeds' rounds](../decisions/rounds.md). **It found no wrong answer, and no race.**

| tried | result |
| --- | --- |
| 600 texts of two to eleven letters that repeat themselves, in leaves of 8 to 47 bytes: 120,000 searches with ranges, against a plain scan | the same places |
| Drafts side by side in 7 MB with lists, tables, notes, links and suggestions, on old bases, against the text at hand; also under the race detector | the same plans |
| Eleven faults put in by hand: seven in the sieve, two in drafts, and one each in the inbox and the load | each failed a test |
| Firm, and Hot on 6 MB of formatted text, under the race detector, with nodes made busy from 100 entries a second | every check passed |
| Such nodes without the detector, two a site, with the hottest one killed; and frozen | every check passed. The latest watcher was 0.4 s late; and 1.0 s. |
| 200 further seeds of `TestBatchesAgreeWithApply`, for [footprints](../bugs/0.4/outlasting-footprint.md) | passed, as thousands had for the fix's author |

Resends on a narrow line, watches that go home, and [erasures during a refill](../decisions/partial-snapshots.md#erasures-during-a-refill) were only read. The inbox that a blank site drops now has a test.

## Day's unanswered edits

[One run](firms-tail-on-one-machine.md#day) had run out of descriptors. The load bounded the connections of its edits, but not those of its searches, reads and reservations. It opened one for each that was waiting, and never closed them.
They now share a twelfth as many, and wait their turn, which counts in their times. With that, and one crowded core for each node, Day at 1,200 edits/s carried 910 and answered everything.

**That does not end every collapse.** Under the race detector, with five times as many runnable threads as cores on the machine, Day at 120 edits/s acknowledged next to nothing for 30 s, and 69 edits were never answered. No answer was wrong.
Attempts that time out close their connections, and the logs are full of broken handshakes, as in [starved nodes](../decisions/starved-nodes.md). We took no profile of that run.

## Small things left

- Bulk connections are opened ahead of a naming only if the node that takes the request hosts the shard.
- Rounds keep their own 10 ms, apart from the other feeds of a busy node. A change that makes its feed leave a round can wait for both.
