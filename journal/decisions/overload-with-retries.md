# Overload with clients that retry

Status: in the product. [Later runs](../measurements/day-and-peak-in-0.4.md#overload-with-retries) kept less.

## The problem

Offered 50,000 edits/s with retries, on cores that were full, a cluster took 9,600, and some edits were never answered. We found two mechanisms.

**Refusals took the cores.** At five times the ceiling, 40% of a node's CPU went to batches that it refused, at 7.5 µs an edit, and each edit came 2.7 times.
Refusals were paced already, but by the number of cores, as if one were always free. A batch's pace allowed 20,000 edits a second for each core, and never bound.

**A flood passed for a stall.** A gate began to refuse only once an edit had queued for about 2 s, and only while work was being done, since a stall is no overload.
A batch over many documents takes a goroutine for each shard. At 45,000 edits/s a node had 20,800 of them by then. At 70,000 it did no work at all by then, and so never refused: its heap grew to 658 MB, and 692,000 attempts timed out.
The second step of that is reasoned from the code, and the model shows the same if a long queue stops its sites.

## What was chosen

- **A starved node holds its refusals for up to a second,** which is what their `Retry-After` says. A client that retries at once then costs no more than one that obeys. A hundred a second for each core still go at once, and a node with cores to spare is as before.
- **A gate also tells overload by arithmetic** (`gate.isFlooded`): three times its recent rate is offered, and the queue is longer than it answers in 2.5 s. That holds in a stall too. An ordinary stall is offered only the usual rate, and still costs only a wait, [now also in a load's first second](../measurements/check-of-the-crew-and-the-store.md).

## Figures

`bench overload --retry --duration 16s`, from its first second, with no TLS. Each node had one core of a crowded machine, and the load had two others. These are all the runs in that setting since the nodes got their present loop.
The ceiling is one run at 16,000 edits/s (10,000 for single edits) without retries. Every run passed the checks of its answers.

| | ceiling | offered | before | holding refusals | and telling floods |
| --- | --- | --- | --- | --- | --- |
| one document, `--batch 2ms` | 13,700 | 28,000 | 12,500 | 11,600; 14,400; 13,000 | |
| | | 70,000 | 9,500; 8,700 | 12,600; 13,000 | |
| 300 documents, `--batch 2ms` | 8,100 | 45,000 | 4,300 | | 7,400 |
| | | 70,000 | **265**, with timeouts | **392**, with timeouts | 6,400 |
| 300 documents, single edits | 7,700 | 40,000 | | 8,400 | |

So at five times it keeps 91 to 95%, and at twice 84 to 105%. In the run with 84% the nodes got only 0.8 cores. **At 8.6 times it keeps 79%.**
Single edits are bounded by the load's 4,600 connections to a node, so the nodes saw far less than was offered. An acknowledgement takes 1.2 to 2 s meanwhile. The light writers got 94 to 100% of their edits.

## What failed, and what is left

- **Holding every refusal for a whole second.** One that had queued for 3 s then outlasted its client's patience, and 92 attempts timed out. The hold now counts from the request's start.
- **We suspected dearer merges,** since bases are older under overload. By the profile, useful work cost the same 85 µs an edit.
- **Refusing a batch unread** would refuse a typist behind a pooling client, and documents that are not busy. Parsing less of a refused edit would save about 3% of a core. Neither was built.
- Reading the first attempt of each refused edit remains. At five times, that is about a seventh of a full node's time.
- A batch still takes a goroutine for each of its shards.

## The load program

- One machine's load gave each of the three sites its whole allowance of connections, so retries used up its descriptors, and its final check could open none. They now share it, and are closed before the check.
- It printed 18 cores for a node of 4 when it had missed that node's metrics at a window's start, and so charged the node's whole life to the window. It now leaves that node out.
- Handshakes were a third of its CPU once a cluster fell behind, which kept that behind. They are now resumed, with X25519 alone. First drafts take half the time, and are the same texts.
- **Its steady cost is not cut.** Half of it is the watchers, at 60 µs an event: a third is the read, and the rest is JSON, gzip and the text. That is our real client's code, and so part of the load.
