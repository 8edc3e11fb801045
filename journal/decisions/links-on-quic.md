# The links stay on TCP, and repeat only what a line has room for

Status: stands. The trial on QUIC is [a patch](links-on-quic.patch), which needs `go mod tidy`.

**The problem.** `node/peer` is 3,000 lines of pacing, repeating and extra connections, and an independent check found two faults in it:

1. After a line had been narrow for a few seconds, pastes crossed it at 100 KB/s for as long as they kept coming. A site was stale for three minutes.
2. A loss of 3% overflowed a line that was half full, because [repetition](links-loss.md) trebles the traffic.

So before mending it again we asked whether quic-go could replace it.

## The trial

The patch puts every connection between sites on quic-go 0.66, in two ways.

- **Streams:** one QUIC connection for small messages, and one whose streams carry the chunks. Nothing is repeated. This is the design that would let most of the package go.
- **One each:** every connection is a QUIC connection, and messages are repeated as on TCP, by QUIC's count of losses.

Three secure nodes ran in network namespaces, with packets of 1,500 bytes and the standard delays. The load made about 2 Mbit/s on each line. The machine was crowded, and the builds ran side by side, once each.
A cell is **the longest that some document took no edit at the worst site; the worst staleness**, in seconds. A + means that it still waited.

| the lines | TCP, as it was | QUIC, streams | QUIC, one each | TCP, mended |
| --- | --- | --- | --- | --- |
| clean | 0.4; 0.3 | 0.4; 0.3 | 0.4; 0.3 | 0.5; 0.3 |
| wide, 1% lost | 0.5; 0.3 | 1.6; 1.9 | 0.6; 0.3 | 0.6; 0.4 |
| wide, 3% lost | 0.6; 0.3 | 15+; 8.0 | 10.5+; 10.3 | at 5%: 0.7; 0.4 |
| 4 Mbit/s, 3% lost | 12.7+; 7.0 | 16+; 9.6 | 22.5+; 17.1 | **1.1; 0.6** |
| the 20 s after that loss | 20+; 27 | 16; 25 | 13; 30 | **0.6; 0.4** |
| narrow for 6 s, then wide, with a paste every 7 s | 179+; 164 | 141+; 129 | | **3.8; 7.7** |
| 12 MB behind at 5 Mbit/s, while another site reboots | 17 to 21 (4 runs) | 60+ | | 18 to 35+ (7 runs) |

**QUIC loses where it was meant to help.** A stream ends the waiting behind a lost packet, but not the halving of the window. quic-go's congestion control is Reno's, and cannot be replaced.
At 3% and 240 ms the links to the far site carried 105 to 120 KB/s, with twice that on offer. Many connections mend that, and then QUIC needs all the code that TCP does. We did not trace why it did worse even so.
The row of the narrow line says little about QUIC, since our own pacing, with its fault, was still above it.

Its CPU at Peak was not measured, since the lossy lines had decided the matter.
It would also need a UDP port through every firewall and proxy, and both kinds of link while a cluster is upgraded.

## The mends

**Whatever is paced also widens the window.** Once a line had jammed or trickled, pastes waited for the copies' window, but only copies made it grow. So they came slowly, which looked like a narrow line again.
One function, `isPaced`, now decides both. A line stops counting as narrow once its window is twice that of a new link.

**Copies take only what the line has to spare** (`congestion.Redundancy`). A loss makes some answers late, and a queue makes all of them late. So if even the quickest answer of half a round trip is 20 ms above the least, the copies are halved. Otherwise they grow by a twentieth.
The copies that warm the control connection are paid from the same allowance. Before, they kept the line overflowing, and so "lossy", for half a minute after the loss had ended.
A busy processor also makes answers late. That costs only copies, and so is less work. The law is tested on 200 seeded lines, and neither mend changes a message.

## What it costs

**The last row is often worse:** five of seven runs took 27 to 35 s or more, and two took 18. With either mend alone, four runs took 17 to 20.
The line is full in every run. In the quick ones the flood made the link lag, so ordinary messages went round by the third site, and the pastes had the line to themselves. In the slow ones it did not lag, and they shared it.
Other documents fared better in those: guarded edits waited at most 1.7 s, against up to 3.6. [That has since been traced and mended](#two-lines-for-one-backlog).

After a heal, the site that had missed 6 MB was fresh in about 3.5 s, and not 3. Its window doubles from 24 KB.

## Two lines for one backlog

We had guessed that the slow runs were those in which ordinary messages shared the line. A log of every large message showed two other causes.

1. **One line stood idle.** c knew a payload only by its size. The six pastes were of one size, so each seemed to be arriving from a, and b was never asked. If a's line had also jammed, it was paced at about 370 KB/s, which makes 32 s.
2. **Or it was wasted.** If b was asked, it sent all six too, in much the same order. c got every paste twice, and b's line was full for 40 s.

Now a label ahead of the chunks says what a message answers, so c asks b for the pastes that only wait. And c tells each sender which messages the other is bringing, which it then sends last, and which have come, which it drops (`peer/twins.go`).
An earlier release ignores both records. Nothing depends on the news: a message that yields is still sent if its twin fails. The law is tested on seeded work: two lines take no longer than their rates allow, but for the last message.

Seconds without writes after b is back, so add 3 for row K. Three or four clusters shared three cores, and other work crowded those.

| the pastes were acknowledged in | 5579637ab | now |
| --- | --- | --- |
| about 2 s | 17.5, 17.8, 19.2, 19.6, 20.0; jammed: 28.1, 31.8 | 14.6, 14.8, 15.6 |
| 3 to 11 s, on starved cores | 14.1, 14.4, 16.7, 17.7 | 1.5, 12.2, 12.3, 13.0, 13.9, 15.6, 16.6; jammed: 9.6, 17.7, 19.2 |

The second row says little, since part of the bytes crossed before the reboot. It has the only jammed runs of the new code. The two changes were not timed apart.
Both lines are still wasted on the last message. Not built: relaying a's chunks through b, which would also help where b lacks them, but a relay cannot push back.

## Still open

- `lines-1`: entries of under 256 KB share the control connection. Sending them beside it would reorder them, and the core then fetches what is only late. It knows of that only from `replication.BulkBytes` on, so both must change together.
- `K33`: repetition begins after the third loss. Beginning sooner once braided every link under Firm.
- On 4 Mbit/s with 3% lost, and starved cores, a site was once stale for 1.9 s, which fails that script. The trace shows two links ceasing to count as lossy while the loss went on (`lossy-lapse-1`). A second run, beside 5579637ab, passed as that did.
  By reading, losses are not counted while round trips are long, so the 20 s ran out. Untried: let such losses prolong repetition, though not begin it.
- `lines-4` is about clients' connections, and was not touched.
