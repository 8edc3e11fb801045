# Many edits in one request

Status: stands.

**Problem.** At Hot, a third of a node's CPU went to HTTP and to waking a goroutine for each edit, and each edit in flight held a connection.
A prototype had shown that the gain comes from the batch and not from the protocol: a POST of ten over `net/http` cost a third of a single edit over `express`, and a WebSocket for each client gained nothing.
So the contract has `POST /v1/edits`, and we built only that.

## How it works

- The body is split into one JSON value for each edit, by a tokenizer that lets bad UTF-8 and repeated names through. Each value then goes to the parser and the checks of a single edit.
  That reads the body twice. One strict pass would be cheaper, but a lone surrogate in one edit would then fail 999 others. A test sends the same twenty edits alone and in a batch, and compares every field.
- Each edit counts against the credential's rate. Otherwise a batch would be a thousandfold way around it.
- A shard's edits make one message to the node that hosts it, take the inbox's lock once, and wake one goroutine, with their last answer.
- If that message was sent twice because a link failed, each result is treated as a single edit's second copy is: a refusal becomes "unknown".

**The price.** A batch is answered when its slowest edit is. One edit that waits 3 s for a base holds up its neighbours' answers, though not their effect. Streaming the results would not help, since the contract has them in order.

## Flow control

The prototype collapsed because a connection for each edit had been the only back-pressure. We expected to need credits for each client, and did not add them.
Each edit of a batch passes the same three gates as a single one: the shard's inbox (8,192), the committed entries that are not yet applied (5,000), and the document's own backlog.
Those count edits and not connections, and every site sees the same backlog, so all shed together. What the batch adds is that refusing is cheap: the first two gates refuse before the loop hears of an edit,
and a run of equal refusals is encoded once. A batch that is refused entirely takes its turn among the node's spaced refusals, at an eighth of a turn for each edit. One with any acknowledgement is never held back.

## When a client pools

| rule | why not, or why |
| --- | --- |
| Gather for a fixed 2 ms | A lone keystroke would wait too |
| One request in flight, or a few, as in Nagle's algorithm | An answer takes 80 to 160 ms here, so edits would wait for a large part of that |
| **Send at once while fewer than eight edits are unanswered, or if the last request left 2 ms ago; otherwise wait for those 2 ms** | Chosen. Nobody waits under 500 edits/s evenly spread, nobody ever waits over 2 ms, and a flood makes about 500 requests a second |

The first two were rejected by reasoning, and not built. The TypeScript client also joins the edits of one turn of the event loop, which costs nothing.
Each edit keeps its own retries, so one 503 in a batch sends only that edit to another site. A batch that is refused whole with a 4xx is sent again singly, which covers a node that has no batches.

## Figures

`quillmesh bench hot --rate 15000 --duration 8s`, with and without `--batch 2ms`, three times in turn. The machine was shared and badly overloaded (load average over 100 on 32 cores), so the waits say little.

| clients | acknowledged a second | cores at the busiest node | p99 above the floor |
| --- | --- | --- | --- |
| single edits | 6,470 to 7,660 | 1.54 to 1.90 | 12 to 19 s |
| batches | 14,920 to 15,070 | 1.33 to 1.52 | 75 to 523 ms |

Single edits that are refused and sent again at once cost enough to keep such a machine behind; refused batches do not. In a quieter moment both kept up, at 1.38 and 1.31 cores.
So at this rate the batch saves less CPU than the prototype promised: 2 ms gathers only ten edits for each node. In a profile at 30,000 a second, with most attempts refused, the batches' handler was 13% of the node.

**Overload.** `quillmesh bench overload --rate 40000 --batch 2ms` offered 80,000 edits/s for 15 s (one run, same machine). 42,000 a second were acknowledged and the rest shed, every answer was right, and the nodes stayed at 840 to 930 MB.
Afterwards, at 20,000 a second, p99 was 94 ms within the first 5 s and 50 ms in the next. That machine never reached the benchmark's 25 ms at that rate, even with no overload before (68 ms), so its `recovered_ms` was "never".

**Under faults.** `quillmesh verify --seed 7 --nodes 2 --secure --batches --range-watchers 12 --rate 600 --size 400000 --duration 90s` met 23 faults. 20,695 edits were acknowledged in batches, 4,175 events of ranges were matched to a read, and every promise held.
