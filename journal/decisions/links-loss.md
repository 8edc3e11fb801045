# A link that loses packets is braided

Status: stands. Copies are now sent [only as far as the line has room](links-on-quic.md).

**The problem.** Promise 6 says that sites which reach each other are not stale. [The release's check](../measurements/release-check.md) (finding 8) saw northmoor stale now and then at 1% packet loss, and throughout at 5%.
Its packets were up to 60,000 bytes. With 1,500, as on a real network, it was far worse than reported: **at 1%, most of northmoor's edits were never acknowledged.**

**The cause** is two things, both of one TCP connection. A lost packet holds up all behind it for a round trip. And Reno's window settles near √(1.5/loss) packets: we saw 10 to 14 at 1%, with bytes waiting behind it.
At 240 ms, twelve packets of 1,448 bytes are 72 kB/s, and a link at Peak carries 110 to 160. No timeout or retry can mend that; the queue only grows.

## Options

| option | why not |
| --- | --- |
| BBR while a link is lossy | It would mend the rate, but not the waiting behind a loss. A process may choose it only where the system allows. Not built. |
| Spread the stream over many connections, and put it in order again | Mends the rate. But some packet is always being sent again, so the ordered stream always waits. Not built. |
| Ask again for what is missing, on another connection | A round trip for each loss, which is what TCP charges already. Not built. |
| Whole batches, each sent three times, over 32 connections (7bda03e) | Enough with large packets. With 1,500 bytes at 5% a write was larger than the window, and a burst took a second. |
| **Pieces of 1,400 bytes, each sent three times, over up to 96** | Chosen. |

## How it works

A TCP connection with nothing in flight is as good as a datagram: what is written leaves at once, and is late only if it is lost itself. So a lossy link dials *strands*, to the same address as its trunk, and gives each one write at a time.
Messages gather for 5 ms into a batch, which is cut into pieces. Every write carries a new piece and the two before it, and the receiver uses the first copy. A loss then costs 5 ms, unless it strikes three writes running.
Even then only that batch waits. Replicas need no order (the simulator has always reordered their messages), so later probes and votes go past it.

- **Nothing is sent again by us.** TCP delivers every write in the end, or the strand is closed after 4 s, and messages may be lost as on a trunk.
- **Only the kernel's count of retransmissions starts a braid:** losses in three round trips, each within 1,000 packets of the last (`peer/loss.go`). It ends 20 s after they do. Lateness would also show loss behind a proxy, but a busy machine is late too,
  and [answering that with more work](links.md#what-we-got-wrong-every-timer-fed-on-a-busy-machine) is a mistake that we have made before. A healthy link pays one system call every 50 ms.
- **Copies are left out when every strand is busy**, so that a link which loses packets because it is full is not given three times as much.
- **A strand's answer shows that the link works.** At 5% the idle trunk was silent for 700 ms every few seconds, and the link was relayed for nothing.

## Figures

On separate machines of four cores, standard links, loss at every machine, security off. A generator on each site's machine sent its third of Peak's edits, and read 50 times a second; there were no watchers.
Each cell is one run of 20 or 30 s at northmoor, the worst site: **the share of reads that were stale, the worst staleness, and ack p99** (the floor is 160 ms). *Never* means that over 1% of edits failed.
Two to four clusters shared the machines, whose hosts took up to 25% of them, and up to 42% of varnholm's in the runs with small packets. Those were made by lowering the routes' MTU.

| packets | nodes a site | loss | one connection (6290d00) | braided (fb933cf; 2e5ca43 at 5%) |
| --- | --- | --- | --- | --- |
| 60,000 B | 1 | 0 | 0, 0.27 s, 171 ms | 0, 0.26 s, 165 ms |
| | | 1% | 5%, 1.3 s, 1,117 ms | 0, 0.28 s, 175 ms |
| | | 2% | 63%, 5.2 s, never | 0, 0.26 s, 176 ms |
| | | 5% | 100%, 13 s, never | 0, 0.27 s, 254 ms |
| | 2 | 0 | 0, 0.28 s, 198 ms | 0, 0.26 s, 165 ms |
| | | 1% | 0, 0.87 s, 690 ms | 0, 0.27 s, 175 ms |
| | | 2% | 7%, 1.4 s, 1,114 ms | 0, 0.27 s, 176 ms |
| | | 5% | 100%, 20 s, never | 0, 0.68 s, 182 ms |
| 1,500 B | 1 | 0 | 0, 0.27 s, 173 ms | 0, 0.26 s, 165 ms |
| | | 1% | 100%, growing, never | 0, 0.28 s, 175 ms |
| | | 2% | all three sites stale | 0, 0.28 s, 176 ms |
| | | 5% | not run | 0, 0.70 s, 255 ms |
| | 2 | 0 | 0, 0.30 s, 196 ms | 0, 0.27 s, 165 ms |
| | | 1% | 100%, growing, never | 0, 0.27 s, 176 ms |
| | | 2% | all three sites stale | 0, 0.33 s, 176 ms |
| | | 5% | not run | 0, 0.89 s, 261 ms |

The rows without loss differ by the machines' mood, not by the code. Run side by side, the old code and the first braid had p99s of 171.1 and 170.7 ms, and took 0.37 cores a node each.
A braid costs about 7 ms of the median ack, up to a tenth of a core, and three times the bytes: 340 to 450 kB/s each way at Peak.

**Is it right?** `verify record --seed 291847365 --docs 40 --mixed-connections --pasters 3 --clashes 2` ran for 150 s on 2c5f302, with two nodes a site and security on, once with each size of packet.
5% of packets were lost, 5% reordered and 2% doubled; all sites were killed, and then one lost its disks. 230,431 and 246,493 edits were acknowledged, and nothing was wrong. That judge skips time limits.
On one machine, `braid_test.go` stalls a trunk and two strands in a proxy, as a retransmission would. It fails without the braid, the copies, or the check for repeats.

## What we got wrong

- **Two retransmissions in 10 s were too low a bar.** Under Firm, with no loss injected, a burst or a stall braided every link (7bda03e). Now only three halvings of the window in quick succession count,
  less packets that turn out to have been only late. The burst that seeds Firm still braids a few links.
- **A braid must hand back gently.** Loss leaves the trunk a window of a few packets, which then widens by one each round trip, and only while it is used.
  At first northmoor was stale by 4.7 s, over half a minute after the loss had *ended*. Now the trunk carries copies from 2 s after the last loss, and beside that run the worst was 0.29 s (2c5f302).
  We had measured only steady loss. A hint came from late edits under Firm.
- **A very late copy could make a batch out of a fragment**, so that bytes of a client's text would be read as messages. A second reader found it (2a82698).

## Healing while packets are lost

At 5% a healed site took far longer than on clean lines. A trace showed the link up after 0.7 s, but repeating only after 1.9 s. All that was sent between, which is the catching up, waited on one connection.
Now (`peer/lossy_heal.go`) a link that has repeated stays lossy through a cut, and says so to a process that has just started. It dials 32 redundant connections beside the control connection.
Until one works, its messages go on the control connection as pieces, and those that are unanswered then are sent again. The receiver already uses only a piece's first copy, so earlier releases need no change.

Seconds until the healed site had acknowledged an edit in each of 18 documents. Old and new ran side by side, on crowded cores. The three changes were not timed apart.

| | 5579637ab | now |
| --- | --- | --- |
| clean lines, c cut for 8 s | 1.8, 1.8, 1.8 | 2.0, 1.7, 1.5 |
| 5% lost, b switched on after 22 s | 3.9, 5.5, 5.6 | 3.0, 2.8, 2.5 |
| 5% lost, c cut for 10 s | over 8, over 8, 7.9 | 4.6, 4.2, 4.8 |

Five more runs of the new code, with b off for 10 or 12 s, took 2.1 to 3.3 s for b and 2.9 to 6.6 s for c. Two of the old, when the cores were less crowded, took 3.2 and 3.9, and 3.3 and 3.7. So the gain shows only side by side, and **3 s is still missed.**
A cut of 10 s ends just as the others drop the site, so it must also rejoin. We guessed that each step of that lacked copies, since the first connections are all busy.
[Dialling 64, and sending copies on busy ones](links-loss-heal.patch), gained nothing: 4.9, 2.4 and 4.7 s for c, beside 6.6, 2.9 and 3.6.
Untraced: late dials replace the control connection several times after a heal, and each time the core asks again for what may be lost.

## Limits

- **The onset.** It takes one to two seconds to see the loss and dial, and what is already on the trunk stays there. When 1% began at once, staleness reached 0.58 s. When 5% did, northmoor was stale in 3 of 4 clusters,
  for up to 0.6 s and by up to 1.5 s. Strands are now dialled one loss early: then it was 1 of 6, by 1.3 s, and two more passed 0.9 s.
- Loss is seen only on Linux, and only on the node's own connection: not beyond a proxy that ends TCP. A node must be able to dial the other to braid what it sends.
- **Large messages still take the lanes, where loss slows them.** In the runs above with pastes, starts took up to 4.2 s, and 6.4 s with small packets, where northmoor was also seen stale by 4.8 s and rising.
- We did not measure loss above 5%, or rates above Peak's, or a link too narrow for the copies.
