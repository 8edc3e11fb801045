# The state

Release 0.5 is a round of bugs, in four submissions. **This is the first: the worst bugs.** The second is for speed, the third for the rest, and the fourth for the last checks and the release.
No issue's whole list of things to show has been shown, so all are open.

## Begin here

1. **Two known losses.** `slow-boot-1` is **new**: the fix of STUCK-6 gives up on a machine after 15 or 40 s, and beside an unmarked old disk that can drop edits. We kept the fix, since the old bug stopped all paid edits for good after an ordinary power cut. `giveUpInTheDarkAfter` is the switch. `STUCK-5` remains where no node that is heard has the record of the override.
2. **Leaks that are open:** `given-way`, `TCORE-3`, `unseen-overrides`, `zip-filing`. **Caps:** `screens-12`, whose fix was undone since it passed caps in a mixed cluster.
3. **Wrong contracts that are open:** `raised-1`, `late-row-1`, `last-row-1`, `clashes-unlisted`, `cut-and-key`, `raced-style`, `RACES-4`, `symbol-letter`.
4. **The real contract holds Peak, but misses its aims:** 1.63 times the plain load's CPU and 2.6 times its p99. A reformatting every minute makes others wait 2 s, and may itself go unanswered. [The runs and the profile](measurements/real-contract.md). `shared-credential` is narrowed, and its depth is not traced.
5. **No independent check has seen** the page's fixes, the mends that followed each check, or the last batches for tables, search and names.

[The known issues](../docs/known-issues/README.md) have the rest. Over half have no test. [The checks](measurements/checks-of-0.5.md) have each find's steps, and their leads. [The bugs' files](bugs/0.5/README.md) say what each fix cost.

## What is left of each piece of work

| work | done | not done, or not shown |
| --- | --- | --- |
| The real contract | [Races cost their own lines](decisions/races-in-their-lines.md); LIMITS-1 to 3; DESIGN-2; [the load](decisions/real-contract-load.md) and its counted costs | Three runs of ten minutes. The ceiling, with a credential for each writer. The leads: a large restore that plans afresh, reverts that wait for a slot, and memory at 256 MB. Every route beside Peak. |
| Old histories | [The record of forks](decisions/forks.md); STUCK-1 to 9; DESIGN-3 and 4 | The model of forks is a small one of its own, and lacks the rules of STUCK-2, 6, 8 and 9. DESIGN-1, `errcheck`, CORE-2 and 4, `witness-1`, `fast-disk-1`, `no-leaps`, F-5, class C, the exceptions for 0.3, and 100,000 seeds. |
| What is signed | [The net](decisions/clashes.md); whole figures; their move as one suggestion; agreement; tables' rows. The independent generator passes 5,000 seeds, and 506 of those list something. | Their moved clause gets a new ID. History and blame stop at a move. DEAL-14 to 16, and screens-23 to 28. The wider generator, `make word`, and the net's cost at Peak by itself: it adds 11% to the counted mix, untraced. |
| Backups | [Rules 1 to 3](decisions/backups-that-restore.md), but for `drill-real`; part of rule 4 | `backup-holes-1` and operator-5. The seeded test has run 900 seeds, and 250 since its last change. Peak on SeaweedFS through a rolling restart. |
| Rights and caps | All five first items; [tentative settings](decisions/tentative-settings.md); most of bills, names and search | SPECS-5 to 8, 10 and 11; `final-bill`; FIRM-8; clients-4. Search uses Unicode's tables, not a library for words. Two clusters compared on every route, and the run under faults against a provider's bill. |
| The page | [One way to send a change](decisions/sending-changes.md); screens-1 to 19, with remainders | The smaller faults, `slow-retyping`, `typed-first`, and the random tests of structure and of keys. A cut as an edit of its own needs a draft that reserves two IDs. |
| Speed | Nothing yet | All of it. [Twelve machines](measurements/firm-for-ten-minutes.md) and [one](../docs/performance.md) have the figures of 0.4. |
| The checks | Format 14 is open; 0.4's sample is kept; the upgrade under load starts from 51d006aa | The tests that were eased in 0.4, the flaky ones, resumable seeds, and a shorter CI. `make model`, `mutants`, `sim`, `soak` and `word` were not run. |

## Tests that changed, and want a second reader

Independent checks read most changed tests. They found these looser, and they still are: `node/store`'s samples ignore a list's `open` and `partial`, which come from the index; `labtest.TooEarly` plants an unreadable byte, since 0.4 reads extensions; the backups' law no longer wants a missing last end to be named; the aliases' test is now only `long`.
Nobody has read these: `sheet`'s `TestLaws` allows `in_row` on a touched row's other lines; three tests of figures and reverted moves; `last-step.test.ts` waits for its acceptance; the phone's test presses Escape; and those of the clients that now expect `after` or `fresh`.

## What to build on

- **Format 14 is open,** with `TentativeSettings`, `BackupsWrittenOnce` and `Branches`. [How to add to it](../docs/formats.md). `labtest.Released` is 0.4, and `OfBaseFormat` is 0.3.1.
- **Anything that an edit's plan does is multiplied by 2,000 a second, on bases a minute old.** Run `bench peak --secure` for 90 s after such a change: trouble begins at 55 s. It needs eight cores.
- **Shards step on several goroutines.** Whatever replicas share must be safe for that, and touching another shard's document needs `PauseOthers`.
- **Any text may have its old versions on the disk.** Ask `IsCold` before using a base in a step. **A text may be early:** read with `Whole` for its conflicts' details.
- **A version that a client has been told binds later reads** (`Show`). Background readers must not set that.
- **Rights** are decided in `access.Table.decide`. A right that is `exact` refuses unknown fields.
- **`make generated`** writes every derived file, and **`make costs`** the counts. Run both after merging.

## Working on one machine

- **A whole run of the tests needs the whole machine,** for over half an hour. `chrt -i` does not make other work yield to it, since the kernel groups processes by their terminal sessions.
- **Go's build cache filled the disk:** 69 GB in 80 minutes, from a dozen clones. Nodes then answer 503. Trim it, or build with `-trimpath` everywhere.
- **Have every step attacked before it lands.** Each of five groups of fixes had passed its own tests, and each check found a new loss, leak or silent fault in it.
- **Keep the main branch at a commit that has passed,** and gather work on another.
- `make mutants` is about three core-hours, and `make model` over five. Start both on idle cores.
- The quiet machine's host is sometimes starved. Look at how long its cores waited before you believe a run.
- **Not traced:** one starved run of `TestNodesRefuseNoKindOfRequestWhileOthersRestart` had three 503s for a title; 0.4's "applied but not charged"; `ledger-handoff-1`; `lossy-lapse-1`.
