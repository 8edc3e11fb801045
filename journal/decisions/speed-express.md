# `net/http`, or a loop of our own

Status: stands.

**Problem.** At 40,000 edits/s a node took 3.7 cores, and `net/http`'s connection goroutines were 37% of them, of which watchers were 8% and our edit handler 8% (`perf`, quiet machine, `788f6c9`).
For every request it starts and stops a goroutine that listens for a hang-up, and moves several deadlines. An edit uses neither.

**Options.**
1. `net/http` alone: everything up to `c09bfde`.
2. `fasthttp`. Not built: it has its own request type, so the routes, the guard and the errors would exist twice or pay for an adapter, and it has no HTTP/2.
3. **A lane beside `net/http`** (`internal/front/express`). Once `net/http` has served one small edit on a connection, the lane takes the connection and calls *the same handler* for those that follow.
   At the first request that is not plain (another path, chunks, a repeated header, over 8 KB, or 250 ms in arriving) it gives the connection back, unread.

Hot at 40,000 edits/s for 12 s with `GOMAXPROCS=8`, on a quiet machine: `e7030fc`, and the same with the lane closed. Two alternating runs each.

| | cores a node | edits/s a core | ack p99, ms above the floor | resident, MB |
| --- | --- | --- | --- | --- |
| `net/http` alone | 3.24, 3.13 | 12,300, 12,800 | 28.9, 30.5 | 1,001, 1,065 |
| **the lane** | 2.80, 2.79 | 14,300, 14,400 | 21.6, 21.1 | 827, 847 |

It saves 0.4 cores, or about 30 µs a request, and is what brings p99 under 25 ms at that rate.

**The price** is 500 lines, and a second reader of HTTP at the least trusted boundary. So the lane refuses nothing and accepts little, and `FuzzParse` holds all that it accepts
to `net/http`'s reading of the same bytes, down to where the next request begins. A client that alternates reads and edits on one connection gains nothing and pays for each change of hands, which we have not measured. HTTP/2 never enters the lane.

**A batched transport was not built.** The ceiling is set by one goroutine merging ([speed-hot.md](speed-hot.md)), which a transport cannot move. It would save only cores: what is left of HTTP is a quarter of a node's time at Hot, most of it in the kernel's `write` and `read`.

**Watches** are no longer chunked (`9fcbc50`): a stream ends with its connection anyway, and a chunk over 4 KB left `net/http` as three writes. We did not measure that by itself.
