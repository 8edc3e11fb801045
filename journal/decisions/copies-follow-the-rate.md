# A copy's window follows the best recent rate

Status: stands. It replaces the window's rules in [paced copies](paced-copies.md).

## The problem

The old window cut its size whenever probes had been late for a round trip, and had five rules to excuse some delays. On a line whose delay wanders, each false cut began from the last ([OUTAGE-2](../bugs/0.5/OUTAGE-2.md)).
One sender cannot tell a wandering delay from another sender's queue by its shape. So a window that tolerates what it sees will learn the others' queues, and they will learn its own.

## The design

- Each probe gives a **rate**: the bytes that were in flight, over its round trip. A late probe gives a low rate, and only the best of the last while counts. So nothing accumulates, and there are no cuts to undo.
- The window is that rate, times the base and a tolerance. The tolerance is 5 ms, or a little over half the wander.
- The **wander** is the height that three rises and three falls of the last 15 to 30 s have reached. It also lengthens the while, from one round trip up to 2 s more.
- A full line then has a level queue, and no sawtooth. **That is why senders do not learn from each other.**
- The window doubles until a queue lasts. Later it speeds up while the line shows no queue, by up to a quarter in a round trip.
- A delay that outlasts all that, and a round trip at half the rate, becomes the base.

## The options

Each was played on the simulated line: 2 to 25 MB/s, one to four senders, round trips of 80 to 240 ms, and each way up to 30 ms longer. The figures are medians of 20 or 30 seeds, from 5 s on: the share of the line, and the queue's p99.

| | jumps every 100 ms | glides every 100 ms | steady lines' tests |
| --- | --- | --- | --- |
| the old window | 33%; 36 ms | 22%; 8 ms | pass |
| cuts, tolerating the swings that it has seen | 99%; 168 ms | 99%; 125 ms | queues of 550 ms |
| cuts, tolerating only sudden rises, which no queue makes | 96%; 115 ms | 42%; 94 ms | queues of 115 ms |
| that, and tolerating more after a cut far below the best size | 100%; 64 ms | 88%; 28 ms | queues of 170 ms |
| cuts, after evidence that lengthens with the wander | 98%; 39 ms, but 11% at worst | 95%; 35 ms | queues of 350 ms |
| the best rate, with both swings and sudden rises | 100%; 90 ms | 99%; 67 ms | nearly pass |
| **the best rate, with swings alone** | 100%; 52 to 68 ms | 97 to 100%; 32 to 55 ms | pass |

The last row's ranges are for tolerances of a half and five eighths of the wander. We took nine sixteenths. A random search set the constants of the last four rows, and we then rounded the last's and adjusted them against the tests.

## Wrong guesses

- **That the measure of noise was the hard part.** Three measures all failed while the window had a sawtooth, and the plainest did once it had none. Sudden rises then added nothing, and were dropped.
- A rate was first taken over the longer of two round trips, always. After a queue had drained, that halved the window for seconds. Only a round trip that the wander explains counts now.
- Two rises and two falls were too few: the first queues of several senders made that many.
- A window that was still doubling took the queue of its own making for a longer route, in one line of 500. It now stops doubling instead.

## The law, and what misses it

    go test ./internal/node/congestion -run NeitherSlows -seeds 2000 -v

It draws 2 to 24 MB/s, one to four senders, and a wander of 30 to 80 ms that jumps or glides every 10 to 500 ms. A line should be at least half used, with a queue's p99 within 30 ms of the wander.

| | lines | used, mean | miss the law |
| --- | --- | --- | --- |
| the old window | 500 | 30% | 473 |
| this one | 2,000 | 93% | 24 |

- **Sixteen of those are slow,** at 17 to 50%. Their delay moves every 200 ms or more, and its six swings take up to ten seconds to show. The slowest is below the test's floor of 20%, so the command above fails on that one.
- Eight have queues of 88 to 123 ms, with two to four senders.
- A copy still begins with one long queue: about 250 ms, and up to a second with four senders on a narrow line. The old window's was alike.
- This window has not been run over real TCP with loss.
