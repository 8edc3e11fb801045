# An independent check of matters

Real processes on three crowded cores, with requests written from the contract. No word, title or name of a restricted matter reached an outsider.

## Found and mended

| | before | after |
| --- | --- | --- |
| The list of someone whose group is on 4,000 teams, with 50 documents | 503 after 4 s, every time | 0.02-0.05 s |
| An outsider's list with `limit=1`, past 4,000 restricted documents | the same | 0.08-0.10 s |
| A reservation that is settled after a refiling | billed to the new matter | to that of its hold |
| Spend with `matter=acme`, when a neighbour has release 0.3 | 200, with every matter's tokens | 409 `format_off` |
| Spend's `unknown`, likewise | 0 of 608 | what has no counts |
| Spend with `month`, which is not built, or with an empty `matter` | 200, with all of today's rows | 400 |
| A team of the documented 1,000 | 413: a body could have 16 KB | taken |
| The body `null` for a matter | lifted its restriction | 400 |

The list asked all 64 shards once for each team, and once for each `limit` of hidden names. A request now runs on past its prefix, and pages grow while names are passed over (`docs.PagesUnder`).
An outsider still reads past every hidden name, since no cursor may name one. We did not find how many fit in 4 s.

## What held

- 24 kinds of request, by 13 credentials, in a restricted matter, and by three in an open one. Every list with nine queries, events included. Copies, redlines and named versions across documents.
- 31 uploads whose last bytes came after a demotion, a refiling or a restriction. None changed the text.
- 37 races of three changes under one `If-Match`, 12 of them with a site cut off. Each 200 was applied, no 412 was, and retries agreed. In 28, two were applied and `conflict` was true.
- A restriction while a site was cut off, with watches and streams of events open. Blank disks at one node of a group, at a whole group, and at a lone node.
- A zip restored into a new cluster, twice.

## Left as it is

- **A team's role is a ceiling only in a restricted matter, and gives no right to share.** The contract allows both, and that an administrator outside the team may erase.
- **Another value under a used `Idempotency-Key` is a new change,** where a title gets 409. A tag is a hash of both. The guide now says so.
- **`{}` replaces a matter,** and so opens it.
- **An interrupted restore of a zip** leaves its administrator on the restricted teams. They hold the zip, and could join anyway. A refiled document's name shows between its creation and its filing. One that was filed in two matters comes back in one.
- **A dispute between restores** was read, and not run. It gives up a lineage's restrictions with that lineage, and `reopen` says to set matters again. Its warning counts shares and lifts, but no matters.

## The tests

With the filter of the ledger and spend taken out, or the team's ceiling, the authors' tests fail. Without a replica's last check of a demotion only the test of `access` fails: `TestNothingIsAcknowledgedUnderATeamsOldRights` passed (one run).

`TestFormattingThatRacedWithACutIsListedOnceItsWordsArePasted` had become weaker. Its item is now listed before the paste, so it passed with the paste taken out. It and its neighbour now want the item on the pasted words.

**The browser's test of restarts in turn shows "stale" with or without matters.** With three copies at once on three cores, it failed 7 of 18 runs, and 2 of 6 on the build before this work.
The three failures of this build that we traced came as a stopping node handed shards over. With no browser, the worst age of twelve watches during a move was 440 to 910 ms, and 423 to 872 ms before this work (six moves each). At rest it is under 190 ms. So a starved machine passes 1 s: see `handover-stale-1`.
