# An independent check of all the speed work together

Status: a record of several builds, from e2c6854a to 7786f448.

**No edit was lost, no day overspent and no answer wrong.** The cores were few and crowded, so answers were judged, and not times. [One starved round](#the-round-that-failed) made too little progress. All rounds had security on, but for `verify reviews` and `verify calls`.

## What was held against the record

| promise | how |
| --- | --- |
| 1, 2: durable, convergent | Each site's final text has exactly the words that were inserted and not deleted, each between the neighbours that its author saw. |
| 3, 5: causal, honest | Every read and stream is held to its own staleness and to what that node has acknowledged. One version has one text, also when it is read again minutes later. |
| 4: never overspent | Days last 6 or 10 s, and most run dry. Every day's ledger is read at every site, and each acknowledged edit is in one, once. |
| 6: available | Every cluster must be whole again with no operator. Waits were noted, and not judged. |
| 7, 9: only what was seen, accountable | Each site's whole history must quote exactly what each edit deleted at its base. That is what an [inquiry](../decisions/one-busy-document.md) works out. |
| 8, and guarded edits | `verify reviews`; counters whose values must form one chain |
| 10: true spend | `verify calls`; the black-box check |
| 12, 14; walls, backups and restores | the black-box check; titles under `If-Match`; revocations |
| erasing | The words of erased documents are in no file, packed or not. |
| 16: upkeep | `check/upgrade`, from 0.3.1 |
| 20: nothing missed | Three followers carry their cursors from node to node, and must hear of each document after its last change of each kind. |

Promises 11, 13, 15, 17, 18 and 19 were not checked here, beyond one round with `attack`. Nor were our clients' choice of a node, a slow node's handicap, narrow links, or the loss of unsynced writes.

## Making the new paths run

A small load takes none of them: its merges are inline, its texts fit, and its shards are light. So [a script](check-of-the-whole.py) builds the program with a counter on each path, and with switches that lower their thresholds. It changes no file.

Most rounds used a rig whose checker shares nothing with the product's, on a network of real packets. We gave it one long and busy document, bases and reads of any age, old disks, followers of events, and the checks of whole histories and of residue.

| round | nodes a site | edits acknowledged | cycles that overlapped | inquiries | versions shelved; brought back | shards stood aside | also |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **the released thresholds,** 256 MB | 1 | 157,395 | 7,565 | 28,523 | 223; 10 | 485 | 44 pauses for room; 315,829 merges in parallel; 18 days of 22 dry |
| the released program, 256 MB | 1 | 158,535 | | | | | not counted |
| forced | 1 | 26,421 | 191,183 | 2,283 | 1,240; 332 | 180 | four old disks |
| forced, 4 GB | 1 | 30,805 | 174,155 | 4,195 | | 326 | 82,665 edits indexed in lanes; packet loss |
| forced, 3 MB for texts | 2 | 24,463 | 220,417 | 4,011 | 5,835; 2,637 | 47 | 4,408 pauses for room |
| forced, beside a retired site | 2 | 19,939 | 214,621 | 1,790 | 1,770; 423 | 83 | a node yielded; an old disk; an empty site |
| forced | 2 | 31,569 | 150,260 | 3,459 | | | each site moved three shards for load; all rebooted |
| forced, 3 MB for texts, the last build | 2, 2, 1 | 15,547 | 156,584 | 1,608 | 4,846; 2,701 | 64 | 8,728 pauses for room |
| **race detector,** the released program | 1 | 4,547 | | | | | no race; 15 answers took over 7.5 s |
| **race detector,** forced | 1 | 5,716 | 323,307 | 2,539 | 965; 384 | 444 | no race; 2 such answers |
| **race detector,** forced, on three cores | 1 | | 534,163 | 2,255 | 448; 317 | 45 | no race; **it failed to make progress:** see below |
| `verify`, forced | 1 | 34,327 | 278,248 | 6,072 | 658; 166 | 226 | 3,342 late, on three cores, most of them under `attack` |
| `verify`, forced | 2 | 10,367 | 121,032 | 1,765 | 471; 34 | | 1 late |
| `verify reviews`, forced | 1 | 11,307 rewrites | 62,235 | | 40; 10 | 64 | |
| `verify calls`, forced | 1 | 10,149 calls | 75,798 | 100 | 42; 23 | | |
| the black-box check, forced | 1 | 43,896 records | 224,291 | 1 | 1,053; 192 | | a backup was restored, and judged |

**Upgrades.** All six tests of `check/upgrade` passed on de135706. The rolling upgrade under load, and that of matters, passed again on eb9d6d03.

**A planted bug was caught.** One inquiry in 20 gave a wrong first letter for the deleted words. Three edits had it, and all three were reported at all three sites.

## The round that failed

Three nodes of eb9d6d03, built with the race detector and with four workers forced, shared three cores with their load, on a machine whose load average was about 170.
They were ready 25 s after the last fault, but requests still got 503 half a minute after the load had ended, and views were still changing two minutes later. We then gave them six cores, and the final checks went ahead.
The final texts and the ledgers were right, and no copy was set aside. We stopped the round for lack of time, so its histories and its search for residue have no verdict.
It looks like [the starved cluster](../decisions/as-few-threads.md#the-failure-that-was-left-open) that one loop gives too. We did not trace it, and did not run the older build beside it.

## What we learned

- **The rig was wrong once.** It called six edits uncharged. It read only the ledgers of days on which some edit was acknowledged at its first try, and these were retries in the last second.
  We started the cluster again on its disks, and found the four that it had named in that day's ledger at every site. It now reads every day's.
- **The index's lanes need a budget of about 2 GB.** They ask for 112 MB, out of a quarter of the texts' share. So they never ran at 1 GB or less, even when forced.
- **No metric says whether a node uses several workers, loans or shelves.** An operator cannot tell, and a check needs its own build.
- **The usual checks hardly make inquiries:** the black-box check made one, and `verify reviews` none. A change to them needs plain edits in a busy document, and a comparison with its history.
- One node took 15 s to hand its shards over and stop, with six nodes on three cores and 3 MB for texts. We did not trace it.
