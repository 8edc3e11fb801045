# An independent check of the crew, the store, the watchers' writer, overload and the links

It read the changes, and ran real nodes on five cores of a crowded machine. Each figure is one run, unless it says otherwise.

## Found and mended

**Erasing many documents would have taken over an hour.** A [narrow scrub](../decisions/grows-with-changes.md) asks for sixteen ranges for each name, and each range took its own compactions.
Beside writes, each of those also rewrites what was flushed since the last. The store now joins the ranges into 64 at most, and leaves out the largest gaps. So it never takes in more than the shards that asked.
This is a store of 340 MB in 64 shards, with a commit every few milliseconds.

| documents erased at once | whole shards | a range at a time | joined ranges |
| --- | --- | --- | --- |
| 1 | | 0.5 s; 72 MB written | 0.6 s; 44 MB |
| 50 | 2.7 s; 227 MB | 3.9 s; 568 MB | 0.8 s; 76 MB |
| 2,000 | 12 s; 1,971 MB | **given up after 100 s and 17,090 MB** | 11 s; 804 MB |

The hour is a guess from that run's 587 compactions, for 32,000 ranges. The contract allows five minutes.

**A stall in a load's first second passed for [a flood](../decisions/overload-with-retries.md).** The smoothed rate begins at zero, so the usual load looked like three times the usual.
In the model, at a third of the capacity, a stall of 1.6 s had 5 to 32% of a run's edits refused, and before that rule none. A gate now also goes by its last three intervals that had answers.
Until it has had three, only a queue as long as its widest window is a flood. No such stall now costs an edit.
At eight times the ceiling, with retries, real nodes kept 96% before and 96% after. A second pair gave 69% and 61%, with only 0.8 and 0.75 cores a node: other tests ran on the same cores beside the last.

**A longer route passed for a queue.** With a round trip 20 to 40 ms longer than it had been, a lossy link withheld [all its copies](../decisions/links-on-quic.md) for five minutes, however wide its line.
Up to 40 ms of the delay that stays with no copies now count as the route's. With real packets, at 100 Mbit/s, 3% lost and 30 ms added, the three sites' longest waits were:

| | seconds |
| --- | --- |
| copies always | 0.6, 0.6, 0.8 |
| withheld for any delay | 1.0, 1.0, 1.0 |
| now | 0.6, 0.6, 0.8 |

On the thin line they were 1.1, 0.8 and 1.2 s before, and are 0.8, 0.9 and 1.1 s.

**A cached clock could give yesterday** for 2 ms after another worker had opened the day. The gate did not count its own opening of a day as a change. We found no harm that it did.

**`bench overload` crashed,** since its light writer had no lookout.

## Tried, and sound

- **Races.** Nodes ran under the detector with five workers forced, and a wait of 0.2 ms: `verify` with faults, and Firm with 3 MB for texts. There was no race and no wrong answer. All runs missed time limits, being starved.
  We read the pause, the crew's wakings, the commits, the transfer window, loans and shelving, and found no fault.
- **Erasing.** 1,500 of 4,500 documents were erased under load, with large edits, titles, named versions, comments and suggestions. No word was in any file 2.4 s after the last answer.
  A version's *name* stays in the files, as it did before. Shelved versions were only read: they are chunks under the document's name.
- **Closed days.** A cluster of 624dc21e spent against budgets, was upgraded, and turned to format 13. One node was killed and another wiped.
  With all clocks set back to each of four earlier days, every site gave each budget's exact use, and refused one token too many. So it did after a restore from full backups.
- **Watchers.** 96 watched 7 MB of edits under the detector, over TLS, with and without gzip and HTTP/2. A third of them read nothing until the end, and a wall and a revocation came midway.
  Those who read got every edit once and in order. The stalled ones got the same, or one difference. Nobody got a word from after being shut out.
- **Moves.** With loads counted fifty times over, so that shards moved by their work, nine nodes went through eight faults in `verify`. Every promise held. The handicap, and a fall of the load, were not run.
- **The store's memory.** With memtables of 16 MB its logs took 43 MB of disk, against 7. The slowest of 15 opens took 1.8 s against 1.7, which is this disk's noise. No small disk was filled.
