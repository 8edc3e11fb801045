# A busy loop works in rounds

Status: in the product. **It is a part of the gain that was wanted:** see [what stands in the way](#what-stands-in-the-way).

**The problem.** A site spent 265 µs on an edit, of which the loop had 54, at nearly a step for each edit. [Our profiles](../measurements/an-edits-cpu.md) showed a loop that takes whatever cores it finds:
the more it has, the smaller its steps, commits and messages become.

## The design

The loop counts the entries that it applies. From 4,000 a second, input, finished commits and timers wait for the next **round**, and a replica takes one step in each (`node/loop/rounds.go`).
A round lasts 2 ms, and 4 from 8,000 entries a second. The busiest shard's entries count half, so one document needs twice those rates. Peak has a quarter of what it would need.

- A backlog, a step that asks for another at once, and the end of a job wait for no round. So rounds put no bound on a shard's rate.
- Input that waits wakes no thread. One timer does, once in a round.
- No rule of the protocol changes: a round is only a delay.
- The wait for a round is left out of the queue by which a node calls itself late.

**The price** is four waits for an acknowledgement: for the request, the entry, the voter's sync and the vote. That is 7 or 8 ms in the median with rounds of 4 ms.
[A fixed gap between turns](node-loop.md) was once removed for that price, at Peak. Here only a busy node pays it.

## Figures

Security was on, old and new ran in turn, and every check passed. Times are ms above the floor.

| a quiet machine of 32 cores, 25,000 edits/s | cores a node | p50 | p99 |
| --- | --- | --- | --- |
| Firm, 8a5f5ec9 | 5.83, 5.94, 6.04 | 17 to 21 | 431, 270, 108 |
| Firm, 7e2b1103 | 5.31, 5.50, 5.44 | 23 to 26 | 70, 93, 67 |
| Hot, 8a5f5ec9 | 5.15, 5.30, 5.43 | 14 to 17 | 125, 449, 264 |
| Hot, 7e2b1103 | 4.83, 4.99, 4.95 | 21 to 23 | 57, 117, 74 |

7e2b1103 also has other work, on handshakes among it, so the better p99 may not be the rounds' doing.
The next table has rounds **by themselves**, in one build. Four crowded cores cannot hold a rate that causes rounds, so they were forced.

| | cores a node | p50 | p99 |
| --- | --- | --- | --- |
| Firm, 30 documents, 2,000 edits/s: no rounds | 0.84, 0.84, 0.82 | 8.7, 9.9, 7.3 | 34, 29, 34 |
| rounds of 2 ms, one run | 0.72 | 13.9 | 34 |
| rounds of 4 ms | 0.66, 0.64, 0.67 | 16.8, 16.1, 16.6 | 46, 32, 30 |
| Hot, 3,500 edits/s: no rounds | 0.75, 0.76 | 6.4, 6.5 | 31, 23 |
| rounds of 2 ms | 0.62, 0.58 | 11.7, 10.3 | 28, 20 |
| rounds of 4 ms, one run | 0.52 | 15.1 | 25 |
| Plain Peak: rounds turned off | 0.79, 0.77, 0.76 | 7.2, 5.8, 5.2 | 22, 20, 15 |
| as built, which has none at that rate | 0.78, 0.77, 0.79 | 6.7, 5.5, 7.0 | 29, 18, 18 |

## What else was tried

Some of these ran on one node of the three, so that all met the same noise.

| option | result | |
| --- | --- | --- |
| No rounds for one document | Our first rule. We guessed that a busy shard gathers its own input, and Hot's rows above show that to be wrong. | dropped |
| A beat of 10 ms, for the syncs and messages that no acknowledgement waits for | 0.82 cores against 0.77, and p50 36 against 29, in one run each | dropped |
| [A round's commit waits for its other steps](loop-rounds-one-commit.patch), and notices go once in a round | 0.72 against 0.72, in two runs | a patch |
| Huge pages, advised once for 3 GB of the heap's addresses | 6% less CPU than the other nodes, in each of three runs | Not taken. The kernel may then keep pages that Go has given back, and a node promises to stay within its memory. We had no time to test that. |

## What stands in the way

At 25,000 edits/s a node still takes 216 µs an edit. Rounds bound the steps at 16,000 a second, which is about 11 µs of that. The rest is work for each edit, and [it is flat](../measurements/an-edits-cpu.md#what-the-profiles-say).
Only [placing each edit once](one-busy-document.md#what-limits-it-now) would remove a large part, and that needs a new format and a new rule for conflicts.

## How it is checked

- `rounds_test.go` counts steps on virtual time. Its law is that every input, write, job and timer is seen to, however rounds begin, change and end.
- The simulator runs the real loop with rounds that come and go, beside overlapping cycles and faults (`TestSeedsWithRounds`). 2,000 seeds pass.
