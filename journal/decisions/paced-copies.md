# Copies take only what the line has to spare

Status: stands, but the window now [follows the rate](copies-follow-the-rate.md).

## The problem

A link gave its 32 connections 8 to 32 MB at once, however narrow the line was. All else then waited behind that: probes, votes, and the answers that were needed first.
Sites were graded Down, requests were repeated or sent to the other donor, and each repeat made it worse. At 5 MB/s a site that lacked about 30 MB was sent up to 148 ([narrow-return-2](../bugs/0.2/narrow-return-2.md)).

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

The fourth failed because the other sender's cut looks like a delay that passed. [A busy receiver](../bugs/0.3/reset-return-1.md) needed three more rules.

## What it gains

All runs were on a busy machine, once each, so the times are high and the percentiles are rough.

**Peak**, with TLS, on the lab's links and eight cores. A reset came in the first 2 s, and times are from the start. "Before" is d3a664f6, and "after" also has other changes of that day.

    quillmesh-lab bench catch-up --secure --bandwidth 5000000 --again 1 --batch 10ms --connections 200 --watchers 3 --age 0 --behind 150000 --age-tail 5s --duration 3s

| before; after | votes, s | full copy, s | sent, MB | of which snapshot and chunks, after |
| --- | --- | --- | --- | --- |
| 5 MB/s, stale | 2.7; 2.5 | 8.0; 8.3 | 38; 32 | 23 |
| wiped | 3.3; 2.6 | 14.3; 9.9 | 68; 39 | 28 |
| stale, with a reset | 3.1; 3.1 | 28.8; 11.0 | 148; 43 | 31 |
| wiped, with a reset | 12.8; 3.4 | 20.5; 13.5 | 102; 52 | 37 |
| 25 MB/s, stale | 1.6; 1.3 | 2.6; 2.8 | 27; 29 | 22 |
| wiped | 1.7; 1.3 | 2.7; 2.6 | 31; 32 | 26 |
| stale, with a reset | 2.5; 2.1 | 5.0; 3.8 | 60; 35 | 28 |
| wiped, with a reset | 2.4; 2.1 | 3.9; 4.0 | 40; 42 | 31 |

The rest of what was sent is the ledger, the edits made meanwhile, and any waste. Those were not told apart.
The others' p99 above the floor rose from 19 ms to 23-27 at 5 MB/s, where it had reached 2,700. At 25 MB/s it went from 39 to 36-89, and in an earlier run from 70 to 28-34, so that is not settled.

**One link over real TCP**, through a TUN device with 160 ms, packets of 1,500 bytes and a queue of 200 ms. Small messages shared the line. This was before the first window was scaled by the round trip.

| unpaced; paced | time, s | the small messages' delay, p50 | p99 | p99 after 3 s |
| --- | --- | --- | --- | --- |
| 40 MB at 5 MB/s | 9.1; 10.7 | 122; 2 ms | 1,168; 34 ms | 314; 11 ms |
| 150 MB at 25 MB/s | 7.1; 7.9 | 76; 1 ms | 658; 51 ms | 501; 38 ms |

**Each change by itself**, in `TestAWipedSiteOnAVeryNarrowLineIsSentOneCopy`: MB sent for 12, at 2 MB/s.

| | no reset | three resets |
| --- | --- | --- |
| before | not whole in a minute | |
| all but the window | 122, in 48 s | 22 |
| all but staying with the donor | 21 | 24 |
| all but keeping off the relay | 14 | 23, in 20 s |
| all | 13.5, in 7.7 s | 14.4, in 9.2 s |

The order of need, and the dropping of second answers and of a dead process's, were not timed by themselves.

That test first failed, with 16 to 30 MB. We took that for the history on top of the texts, and raised its limit, which was wrong. A trace showed two real faults, and the limit went back.
A donor took the wiped site for a working member, by what it had last heard of it, and so sent the log unpaced. And a reset before the first chunk made the asker change donors.

## What is not met

- With a reset at 5 MB/s, the votes come up to 0.4 s after the 3 s.
- Over real TCP, other messages on the very same line still wait over 10 ms at p99.
- **The first second.** The window doubles until a queue is heard of, a round trip late. So each copy begins with one queue, for a few round trips. Timing trains of chunks might find the rate without that, and was not tried.
- Four senders on a line of 2 or 5 MB/s keep a queue of 51 or 16 ms.
- A copy gives way to other traffic that queues for 100 ms at a time, down to between a quarter and three fifths of the line in the worst seed of five. It does not give way to a steady delay.
- A large edit is not paced, and still fills a narrow line.

## A fetch that waited for the ledger

An independent check wiped a site under load, and made its link to one donor silent for about 2 s as it started. Once, one shard stayed out of every view for 73 s, and joined just as the refill ended. Clients saw little, since the site passed their requests on.

A donor ignores a repeated fetch while any older large message is on its way to that site. Once copies left in order of need, that could be history or the ledger, which wait for all the texts. So only messages for edits and votes now count.
That cause was found by reading, and no trace shows what became of the first answer.

With one seed for that fault, the slowest of 21 starts was ready after 11.8 s before the change, and four took over 6 s. After it the slowest of 27 took 6.0 s. Each was one run, on busy cores, and the times include the cut.

## A slow line is no lost answer

`TestAWipedSiteOnAVeryNarrowLineIsSentOneCopy` failed three runs in ten, with 24 MB sent for 12. It did so whenever the site was refilled by a snapshot and not from the log, which quicker checkpoints had made likelier.
A request was judged late by a guess of 4 MB/s, and the line had 2. Its new attempt made the donor send an answer that was already in the queue.
While other answers come, a late request is now only a reminder, which the donor ignores if the answer is on its way. It becomes a new attempt once a window's worth of answers has passed it. Ten runs in ten then sent 14.0 to 14.6 MB.
