# Thousands of watchers, and edits that do not notice them

Status: stands.

**Problem.** At Peak a watcher is sent about 250 kB/s. 5,000 of them are over a gigabyte a second from one node, which must not move the editors' p99; and one that stops reading must hold up nobody.

**Shape** (`internal/node/feed`). The replica's goroutine only appends a document's edits to a tap. One goroutine for each document and node draws them, encodes one event, and adds it to a backlog of five seconds.
A watcher is a place in that backlog, with no queue of its own. One that falls off the end, or whose replica jumped to a snapshot or moved, gets a single difference from its own version, or a reset if that is too old.
A node that does not host the document long-polls the host's feed with its last version. That needs no subscription to keep alive, and a lost message, a restart and a move are all the same case.

A status is made for each watcher, from the as-of time of what *it* has been handed, and is written alone so that it cannot age behind a large write.
A new watcher's reset includes every edit acknowledged before it asked; those who ask while one is being made share the next. Full reads share a rendering in the same way.

All figures are from `quillmesh bench` on a shared 32-core machine at load averages of 90-250. CPU time is roughly comparable between lines; the latencies show only large effects. Two runs each, of 8-10 s.

## The batching interval

Peak, with 50 watchers a node:

| pause between batches | cores a node | median until seen, above the floor |
| --- | --- | --- |
| none | 1.00, 0.90 | 9.7, 13.0 ms |
| 7 ms | 0.83, 0.75 | 11.6, 9.9 ms |
| 20 ms | 0.71, 0.69 | 20.1, 16.3 ms |

The budget for visibility is 25 ms at p99, which 20 ms would all but use up. The pause is 10 ms for 50 watchers or more, and shrinks to 2 ms for one. The first edit after a quiet spell goes at once.

## The crowd

`bench neighbours --only watchers`: 5,000 more watchers at one site. That site's acknowledgements, in ms above the floor, alone and then beside them:

| | p50 | p99 | cores |
| --- | --- | --- | --- |
| a longer pause, 90 ms, then wake all (ffa00f4) | 5 to 94; 6 to 100 | 22 to 611; 46 to 345 | 2.5, 2.4 |
| cohorts of 64, woken 1.5 ms apart (ecea6bc) | 4 to 21; 4 to 5 | 36 to 89; 56 to 81 | 4.0, 4.5 |
| cohorts, and batches laid end to end (71cf8ae) | 4 to 16; 4 to 5 | 50 to 183; 27 to 36 | 1.8, 2.3 |

I had guessed that fewer, larger batches were enough. They cut the work but not the burst: 5,000 goroutines became runnable at once, and every edit queued behind their writes. Cohorts spread the same writes evenly,
and a watcher in the crowd sees an edit up to about 120 ms later than the first 64 do.

Cohorts then nearly doubled the CPU, because each watcher now wrote a dozen small batches, and `net/http` passes small writes through a 4 kB buffer. Laying batches end to end in one slab lets a watcher write its whole run as one slice, with no copy.

The target, 10 ms more at p99, was met in one run of two on that machine, so it is not shown. It needs a quiet one.
