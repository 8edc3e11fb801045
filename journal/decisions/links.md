# Links: suspect early, close late, and stripe

Status: partly replaced: its own timeouts, by [one failure detector](node-parts.md).

The cores tolerate lost, late and repeated messages, so the links promise little: a message arrives whole or not at all. Their job is time.
A cut must be routed around within a second, a healed link used at once, and 7 MB moved across 240 ms well inside the 3 s of promise 2.
All figures come from a shared 32-core machine that was heavily loaded with other work.

## One trunk, dialled by either end

A node dials only when it has no working connection, or [a very slow one](late-returns.md), and any connection carries both ways, so it is enough that one side can dial. Both ends rank the
connections by the same rule and settle on one, the *trunk*. The first plan kept one for each direction, which is simpler and doubles the heartbeats.
The dialler sends its hello and whatever is waiting in one write, so a first message costs TCP's round trip, TLS's if it is on, and one way.

## Silence is judged twice

We wanted a dead connection noticed in 700 ms, and a slow one left alone. One timeout cannot do both: at 240 ms a retransmission takes about 450, and two take more than a second.
So 700 ms of silence only makes a trunk *suspect*. Messages take another route and dialling begins, but the trunk is closed only after 4 s, and is used again if it speaks.
A heartbeat says whether its sender hears us, which exposes a cut in one direction. Frames are at most 16 KB, so a large message shows life all along.

Attempts overlap, four a second, because a SYN sent into a cut is not repeated for a second. At 120 ms each way through a swallowing proxy (`BenchmarkCut`, mean of 5),
a cut was noticed after 660-700 ms, and the first message arrived 158 ms after the heal, or 369 ms with TLS. That proxy does not charge TCP's own round trip.

Over real TCP at 240 ms (two network namespaces joined by a delaying tunnel; BBR):

| packets lost, each way | false suspicions, idle for 25 s | under 100 messages/s for 25 s | messages lost |
| --- | --- | --- | --- |
| 2% | 0 | 0 | 0 of 2,500 |
| 10% | 3 | 3 | 0 of 2,500 |

A frame's checksum runs on from the frame before, because a proxy that swallows bytes and then heals can remove whole frames from the middle of a message.

## Relays

Each node tells its neighbours whom it reaches. Without a trunk, messages go through one node that reaches both ends, by preference at the third site:
when a link between sites fails, our own site's other nodes are cut off too, and their news may be late. Large messages are relayed chunk by chunk.

## Large messages

A large message is cut into 32 KB chunks and spread over up to 32 *lanes*, each chunk acknowledged. Left to the sockets, the first lane to connect would swallow everything,
so a lane gets only its share while others are still dialling. A stalled lane's chunks go to the others. Lanes carry both ways, so the node that is about to *ask* for a snapshot
can dial them while it asks. If our dials fail we ask the other end to dial, and the trunk is the last resort. On the same tunnel, from send to arrival, three runs each:

| | 1 MB | 7 MB | 7 MB, 1% lost |
| --- | --- | --- | --- |
| one connection (the design's figure, on separate machines) | 2.03 s | 2.76 s | |
| lanes dialled on demand | 0.71-0.73 s | 1.43-1.47 s | 1.82-1.95 s |
| lanes dialled ahead | 0.45-0.46 s | 1.15-1.16 s | 1.52-2.09 s |
| with TLS, on demand | 0.94-0.95 s | 1.62-1.63 s | 2.07-2.55 s |
| with TLS, ahead | 0.43-0.44 s | 1.05-1.06 s | 1.66-1.82 s |

On loopback a link carries 1.3 GB/s of large messages, or 1.9 million small ones a second. An idle node with 47 peers spends 1.2% of a core on them, or 1.7% with TLS.

## What we got wrong: every timer fed on a busy machine

Each of these passed on a quiet machine. All are one mistake: taking lateness for death, and answering it with more work.

- **48 nodes never settled** in one process on 4 cores. Every event reviewed every link, and every change told every neighbour. Now an event reviews its own link, and the rest is paced: 2.8 s.
- **With TLS they took 39 s** on 8 cores, 74 CPU-seconds of it in handshakes, mostly given up or not needed. Dials now share a budget, smaller for links that never worked: 4.8 s.
- **Large messages never arrived** on a starved machine. A lane that had not answered in a second was closed and dialled again, 32 at a time, which made the next ones late too.
  Lanes are now suspected long before they are closed, and after a failure one lane goes first. The very first test run showed this, and it then hid for 70 runs.
  We blamed a frozen process, found and fixed a real fault there (it closed its only trunk as a spare), and could not make that explain the failure. Four suites at once under the race detector gave the same symptom at will.
- **A false suspicion lost messages.** With nothing working we preferred the newest attempt to the stalled route, and a relay dropped what it could not forward on a proven trunk.
  A route that worked is now kept until another does.

## Limits

A stall of more than 4 s closes a trunk and loses what was in it, and large messages are dropped after 6 s without a route. This package's tests send each message once, and some still fail when
four suites run at once under the race detector at a load average of 140. Round trips on loopback were then 5 to 17 s; in the dumps we read, chunks kept moving until those limits passed.
Acknowledgement of chunks is hop by hop: a relay that dies holding some loses the whole message, and the core must ask again.
Lanes compete with the trunk for a narrow link; nothing gives acknowledgements priority on the wire, and we have not measured that. Streams (gossip's full sync) are never relayed.
