# Copies take only what the line has to spare

## The problem

A link gave its 32 connections 8 to 32 MB at once, however narrow the line was. All else then waited behind that: probes, votes, and the answers that were needed first.
Sites were graded Down, requests were repeated or sent to the other donor, and each repeat made it worse. At 5 MB/s a site that lacked about 30 MB was sent up to 148 ([narrow-return-2](bugs/narrow-return-2.md)).

## The design

- Each message says what it is needed for (`mesh.Need`). What an edit or an answer waits for is sent at once, as before. Copies follow in this order: what a vote needs, wanted texts, other texts, history, the ledger.
- Copies have a window (`node/congestion`), spread over the round trip. Eight small probes a round trip, on an otherwise idle connection, show when a queue begins.
- A chunk has 12 KB, not 32, and a frame 2, not 16.
- An answer is not queued while its first copy is on its way, and the asker stays with a donor that is still sending.
- A copy waits a second for connections that were reset, before it takes the relay. What was queued for a dead process is dropped.

## The options for the window

| | |
| --- | --- |
| Bound what the receiver asks for | It covers only chunks, in steps of 1 MB, which is 200 ms at 5 MB/s. Not built. |
| The highest rate of delivery times the least round trip, as in BBR | Each of two donors would remember having had the whole line. Not built. |
| Time the chunks themselves | That includes the wait for TCP's own window and pacing, which is no queue. Not built. |
| **Time small probes** | Chosen. |

These were tried on a simulated line with one queue. The figures are the queue's p99 once settled, and the share of the line that is used.

| rule | one sender, 5 and 25 MB/s | two senders, 25 MB/s | answers that are up to 30 ms late for 10; 100 ms at a time |
| --- | --- | --- | --- |
| cut after a round trip of late probes; 32 KB | 17 and 10 ms | 11 ms | 21-70%; 29-56% |
| 12 KB, a tolerance of 3 ms for 4, and learn the noise from delays that pass | 9 and 8 ms | 8 ms | 78-86%; 5-43% |
| learn it from any fall instead | the same | 8 ms, but 18 with four | 86-90%; 6-70% |
| undo a cut if the delay ended before it could help | the same | **187 ms** | 88-91%; 78-87% |
| **undo it only if the delay had not built up as a queue does** | 9 and 8 ms | 8 ms | over 80%; 26-82% |

The fourth failed because the other sender's cut looks like a delay that passed.

## What is not met

- **The first second.** The window doubles until a queue is heard of, a round trip late. So each copy begins with one queue, for a few round trips. Timing trains of chunks might find the rate without that, and was not tried.
- Four senders on a line of 2 or 5 MB/s keep a queue of 43 or 23 ms.
- A copy gives way to other traffic that queues for 100 ms at a time, down to a quarter of the line in one seed of five. It does not give way to a steady delay.
- A large edit is not paced, and still fills a narrow line.
