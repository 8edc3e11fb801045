# The independent check

Status: stands.

**Problem.** The authors' tests share the authors' blind spots. We want a judge that knows only the contract, sees only what clients see,
and still keeps up with Peak: 7.2 million edits an hour of a 3 MB text, with versions that it may not look inside.
It was written from the contract and the documents, without reading the implementation. `docs/promises.md` is the list and the method.

## Choices

None of the alternatives below was built; they were dropped on arithmetic, which is given.

**What makes a character identifiable.** An oracle with no merge rule must know who wrote each character.

- *A unique code point each* is exact, but there are 1.1 million and Peak writes about 45,000 characters a second: 25 s, less than a base's age.
- *Identity from a watcher's positions* trusts the thing being checked, and is lost at every reset.
- *Unique words of fixed width* (chosen). Eight characters name the round, recorder and edit. Any text, or any range of one, explains itself, and an offset that is
  wrong by one tears a word. The price: no edit is shorter than eight characters.

**What a text proves.** With opaque versions the set of edits behind a text cannot be known: an edit whose words were all deleted leaves no mark.
But absence can be proved, by recursion over deleters (`judge/view.go`), and every promise about recency, causes or loss is "must not lack this edit".
One predicate serves them all. Order is one topological sort over all neighbours ever seen: the strong list specification.

**Reading 3 MB is too dear to do often.** Agents read 16 words. The judge replays the watchers' streams, and checks a range in full whenever a stream passed through
its version. We feared that few would; in the first run 32,460 of 36,155 did, and under faults 73,775 of about 100,000. Small documents beside the large one are always read whole.

**Bounded memory.** Streaming judgement would need rules for when a word may be forgotten: a second horizon, with its own bugs. Instead a soak is rounds on
the same cluster and documents, each healed, closed and judged alone. Across rounds go the final texts, a digest of each day's ledger, and 20 edits a round to send again.
The price is a calm pause between rounds. A six-minute round at Peak (678,000 edits, 687,000 reads, 330 MB of record) is judged in 102 s and 3.1 GB,
on a shared 32-core machine at a load average of 140.

**Clocks.** Each recorder uses its monotonic clock. Recorders are compared only by "a word is sent before it is seen", so clocks a day apart cost nothing but some sharpness.

**Wrong or late.** A slow machine can break a time limit but cannot lose an edit, so the rules are of two classes, and `make test` asserts only the first. The run also
syncs a byte ten times a second and notes when that takes over 300 ms. Such a hiccup excuses nothing; it is shown beside a late finding.

**Planted bugs** go into a naive one-process model of the contract (21 bugs), or into a sound record (11). A lying proxy before real nodes could not have
planted a wrong merge. With no bug the model must pass, which guards against convicting the innocent.

## Where the checker was wrong

- Two deletes under one ID, the first refused, looked alike in a stream, and it blamed the refused one (seed 1). A second content under an ID now always inserts.
- It called a stall late when one site was cut off and another was then stopped cleanly (seed 7). That stop retires the absent site, which makes it a listed
  double fault. The rule now says so.
- It reported a lost edit (seed 15, eight clashes a second). The missing word had been deleted by the cheaper of two rivals, whose race was cut short by killing every node.
  The contract lets both be kept under one charge; the checker had assumed that a delete with no ledger row of its own was never applied.
- It excused a retired site only while the stopped node was the one lost, and only if the site had gone before the signal (seed 184699971). The design lists the wider case.
- Its links shared a process with its load. When the load dialled thousands of connections at once, the proxies woke 100 to 380 ms late for two seconds on end,
  and the nodes were blamed for being stale (seed 224858599: 526 late, and none once the links had a process of their own; one run each). The storm of dials stays.
- The model first lagged by time, so that on a crowded machine a planted bug might never show. It lags by edits now.

## What it found

In its first half hour: 36 rounds, about 1,250 faults and 2.2 million acknowledged edits, on a shared machine at load averages of 40 to 250.
No lost edit, no double charge, no token over and no wrong read. The 60-minute soak and the runs on separate machines were not part of this.

| | finding | seeds | when this was written |
| --- | --- | --- | --- |
| 1 | A hold that was open at midnight stayed in that day's `held` for good. | 1, 2 | fixed in 5931ead |
| 2 | Lowering the limit answered 429 when it could not gather the tokens in time. | 4 | fixed in 8cbd2fe |
| 3 | A free edit's acknowledgement took its `day` from the node's own clock. | 3, 4, 6, 7 | fixed in fd460cc |
| 4 | When the third site failed during a meeting, the two healthy ones stalled and were stale for 2 to 3.5 s. | 3, 6, 10 | better since 2dacdc7, but open: at Peak, a kill still stalled the others for 2 s (seed 16) |
| 5 | A hold made on a fast clock does not expire once the clock is put right. | 14 | open |
| 6 | An edit that waits through a meeting may be acknowledged as a `duplicate` of itself. | 15 | open |

It did not find the loss in a clash of IDs that the simulator found the same hour, though it ran on builds that had it: a window of a few messages is the simulator's ground.
`--clashes` was added for that reason.
