# A load that can be believed

Status: stands.

All figures here are single runs on a 32-core VM that other work was sharing; each gives its load average. `docs/bench.md` says how to use the result.

## The problem

The target is a few milliseconds above an 80-160 ms floor, at up to 200,000 edits/s, on bases a minute old, with every answer checked.
A load that copies the text, waits for answers, or sleeps coarsely would measure itself.

## Decisions

**Keep a record of every edit, and work the figures out afterwards.** The alternative was a histogram for each phase. But a failure's window starts
when the fault happened, which for a fault from outside is known only later; and the pool's "last edits" are known only once it is empty. Records are 48 bytes
in pages without pointers. The same records feed the checks, and a scenario shrinks to setting a pace and marking windows.

**Writers keep no text.** One watcher at each site keeps it, and publishes *views*: a version and where its 3,000 clauses are. Nobody deletes a newline,
so a view is enough to place an edit on a base from a minute ago. Making up and encoding a rewrite takes 0.7 µs. The watcher's text is in pieces of at most 2 KB,
because the merge study found that the hottest clause grows to 230 KB.

**Holding the size.** The study's rule (a grown clause loses the larger of two lengths) gives 3.3 MB at Peak, by its figures. The excess grows with the rate, since an
old base mostly deletes what is already gone. So from 5% over, the two lengths are also pushed apart. Measured: 3.30 MB after 60 s of Peak, 3.48 MB after 12 s at 20,000/s, and 3.26 MB
after 3,600,000 edits. The price is that at high rates, inserts in hot clauses are shorter than the mix says.

**Sleep on a kernel timer.** Go's poller waits in whole milliseconds, so an idle `time.Sleep` is up to 1 ms late, and an edit crosses two proxies and a pacer. `internal/alarm`
waits on a timerfd. A round trip through a proxy and an echo server then takes 0.33 ms (p50) and 0.81 ms (p99) above its floor, loopback included. We did not measure the plain sleep.
The proxies are our own, and not Toxiproxy, for that reason and for one-way and black-hole cuts between any two nodes.

**One clock.** With a load machine at each site, visibility could be timed by comparing wall clocks. Instead each machine watches the other sites across the link, and the way back is added to the floor.

**Text that does not repeat.** 3.01 MB of generated contract compresses to 0.80 MB with zstd. The peers study's text gave 0.95 MB with gzip, so our snapshots may be a little flattered.

## What the load costs

Against a throwaway server that only waits out the floor, and streams the edits to watchers:

| offered | watchers | load average | reached | cores | late p99 |
| --- | --- | --- | --- | --- | --- |
| 50,000/s, standard floors | 150 | 49 | 50,055/s | 4.2 | 6.8 ms |
| 200,000/s, half the floors | 3 | 54 | 199,599/s | 8.3 | 96 ms |

That is 41 µs an edit, half of it in the one write and the read that HTTP/1.1 needs. **We wanted 200,000/s from a few cores and with no lateness, and missed**: it takes eight, and on this machine it ran late.
At the standard floors it would also need 21,000 connections, over this machine's limit of 20,000 descriptors. Use three load machines, or a batched transport.
At Peak the load is 0.4 ms late at p99 (load average 21-40), and with its proxies takes 1.2 cores, mostly to wake threads.

## Wrong guesses

- *Draining watchers are free if each only reads.* With a goroutine each, 5,000 of them made the load 1.7 s late and took 2 GB (load average 130). Now one goroutine sweeps their sockets outside
  Go's poller and discards with `MSG_TRUNC`: 4 ms late and 0.6 GB (load average 70, so not a clean comparison).
- *The standard JSON decoder will do.* It took 3.2 µs for each edit in a watch; `segmentio/encoding` takes 1.5.
- *Idle connections cost nothing.* Ageing at full speed left 9,000 open, and they counted as the nodes' memory: 120 MB of live heap against 74-95 without them. Lanes now close what a burst leaves.
- *If no site seems well, use your own.* In the first full-size catch-up both survivors were briefly stale, the dead site's clients fell back on its watcher's last version, minutes old,
  and the run failed with 5,315 answers of 410. The one example that was kept decodes to the version at which the site died, so the cluster was right. Bases now come from the watcher heard last. Any 410 still fails a run.
- *The rate is the window's edits that were acknowledged.* The first Hot run then claimed 49,932/s while it ran 5 s behind. It now counts acknowledgements by when they arrived.
- *A century is a safe pool day for tests.* It makes today day 0, which a node takes for "not known", so it never answered about the pool. `serve` now refuses a period over ten years.

## Known blind spots

Only one watcher at each site is timed, so unfairness among watchers would not show. `ceiling` believes a single failed step, so on a noisy machine it reads low.
Firm's 50,000 clients are writers with their own IDs, not 50,000 sockets: its connections are three watchers for each active document, and the edits in flight.
