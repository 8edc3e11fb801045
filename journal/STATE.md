# The state

Release 0.5 is a round of bugs, in four submissions. **This is the second: speed at the limits.** It also carries the first, the worst bugs, which two tests that failed by chance had kept from landing. The third is for the rest, and the fourth for the last checks and the release.
No issue's whole list of things to show has been shown, so all are open.

## Begin here

1. **One known loss of edits:** `STUCK-5`, where no node that is heard has the record of the override. `no-leaps` and `backup-holes-1` are open too.
2. **`STUCK-6` waits again, on purpose.** [No timeout is safe](decisions/silent-machines.md): ours lost edits beside one old disk. `status` gives the override, which ends the wait.
3. **Fixes that brought new bugs, and were kept:** `stranded-race`, in which a confirmed share can vanish; a wider `known-32`; `caps-after-upgrade`; `unshown-cost`; `moved-stale-reference`; `same-ending`. Each old bug was worse, and each file says why.
4. **Wrong contracts that are open:** `reverted-plain-moves`, `other-raised-words`, `search-unshown`, `clashes-unlisted`, `cut-and-key`, `RACES-4`, `symbol-letter`, `counsel-10`. **Leaks:** `unseen-overrides`.
5. **Most targets for speed are missed.** An edit costs 7 to 16% less, and the profile is flat. With many documents at 25,000 edits/s, the p99 has got worse: 96 to 115 ms against 40 to 107. Time the loop's rounds alone there, and take them out if they are the cause. [One machine](measurements/figures-of-0.5.md), [twelve](measurements/a-lost-machine.md), and [what stands in the way](measurements/an-edits-cpu.md).
6. **New, and not traced: `woken-watch`.** `bench catch-up --fault pause` failed 4 of 4, with 13,000 edits refused as `version_too_old`. One run of 51d006aa showed none. [The lead](measurements/figures-of-0.5.md#a-site-returns). After a return, the first watch takes 3 to 10 s.
7. **No independent check has seen** the page's fixes, or the mends that followed each check: `?matter=` on a creation, the caps' refusal in another case, a search that never goes back, and the refusal of an old reference's number. The kept words of a returning site have no model.

[The known issues](../docs/known-issues/README.md) have the rest. Over half have no test. [The checks](measurements/checks-of-0.5.md) have each find's steps, and their leads. [The bugs' files](bugs/0.5/README.md) say what each fix cost.

## What is left of each piece of work

| work | done | not done, or not shown |
| --- | --- | --- |
| The real contract | [Races cost their own lines](decisions/races-in-their-lines.md); LIMITS-1 to 3; [the load](decisions/real-contract-load.md). In three runs of five minutes nobody is refused, even beside a reformatting, and CPU is 1.4 times the plain load's. | Its p99 is 2.0 to 2.3 times. Runs of ten minutes. To check takes half a minute at ten times Peak. Typed references and moves still pass over all line ends. Reverts start again at each retry. Memory at 256 MB. |
| Old histories | [The record of forks](decisions/forks.md); STUCK-1 to 5 and 7 to 9; DESIGN-1, 3 and 4 | The model of forks is a small one of its own, and lacks the rules of STUCK-2, 8 and 9. `errcheck`, CORE-2 and 4, `witness-1`, `fast-disk-1`, `no-leaps`, class C, the exceptions for 0.3, and 100,000 seeds. |
| What is signed | [The net](decisions/clashes.md); whole figures; their move as one suggestion; agreement; tables' rows; raised words; DEAL-14; DEAL-16 but for `search` | Their moved clause gets a new ID. History and blame stop at a move (DEAL-6). DEAL-15, and screens-23 to 28. The generator draws no tables or sections. `make word`. |
| Backups | [Rules 1 to 3](decisions/backups-that-restore.md), but for `drill-real`; part of rule 4 | `backup-holes-1` and operator-5. Peak on SeaweedFS through a rolling restart. |
| Rights and caps | All five first items; [tentative settings](decisions/tentative-settings.md); `given-way`, TCORE-3, `zip-filing`, screens-12 | SPECS-5 to 8, 10 and 11; `final-bill`; FIRM-8; clients-4. Search uses Unicode's tables, not a library for words. Two clusters compared on every route, and the run under faults against a provider's bill. |
| The page | [One way to send a change](decisions/sending-changes.md); screens-1 to 19, with remainders | The smaller faults, `slow-retyping`, `typed-first`, and the random tests of structure and of keys. A cut as an edit of its own needs a draft that reserves two IDs. |
| Speed | [One budget](decisions/one-budget.md); [rounds](decisions/loop-rounds.md); [one way to return](decisions/passing-on.md); [copies that use the line](decisions/copies-follow-the-rate.md); cheaper refusals; connections in advance. Early texts, borrowing, lanes, sieves and `PauseOthers` are gone. | Half the CPU. A second at a takeover: edits wait up to 2 s, and far watchers 2.7, which is not traced. Overload with many documents. K30. Huge pages gave 6%, but were not tried against the memory's bound. |
| The checks | Format 14 is open; the upgrade under load starts from 51d006aa; three causes of chance failures in the browser's tests; a whole run in 26 minutes | The tests that were eased in 0.4, resumable seeds, and [18 minutes](decisions/test-queue.md#with-05s-tests). `make model`, `mutants`, `sim`, `soak` and `word` were not run. |

## Tests that changed, and want a second reader

Independent checks read most changed tests. They found these looser, and they still are: `node/store`'s samples ignore a list's `open` and `partial`, which come from the index; `labtest.TooEarly` plants an unreadable byte, since 0.4 reads extensions; the backups' law no longer wants a missing last end to be named; the aliases' test is now only `long`; the model in `identity/latest` excuses `stranded-race`; the healed site's test cuts only after a prompt edit; the test of a reverted swap no longer checks its properties; and that of a raced style has lost one order.
Nobody has read these: `sheet`'s `TestLaws` allows `in_row` on a touched row's other lines; three tests of figures and reverted moves; `last-step.test.ts` waits for its acceptance; the phone's test presses Escape; and those of the clients that now expect `after` or `fresh`.

## What to build on

- **Format 14 is open,** with `TentativeSettings`, `BackupsWrittenOnce`, `Branches` and `AgentsInAnyCase`. [How to add to it](../docs/formats.md). `labtest.Released` is 0.4, and `OfBaseFormat` is 0.3.1.
- **Anything that an edit's plan does is multiplied by 2,000 a second, on bases a minute old.** Run `bench peak --secure` for 90 s after such a change: trouble begins at 55 s. It needs eight cores.
- **Shards step on several goroutines.** Whatever replicas share must be safe for that, and only a shard touches its documents.
- **Any text may have its old versions on the disk.** Ask `IsCold` before using a base in a step.
- **Work that can wait** asks `spare.Budget`, and tells it the cost.
- **A version that a client has been told binds later reads** (`Show`). Background readers must not set that.
- **Rights** are decided in `access.Table.decide`. A right that is `exact` refuses unknown fields.
- **`make generated`** writes every derived file, and **`make costs`** the counts. Run both after merging.

## Working on one machine

- **A whole run of the tests needs the whole machine,** for about half an hour. `chrt -i` does not make other work yield to it, since the kernel groups processes by their terminal sessions.
- **Go's build cache fills the disk:** 69 GB in 80 minutes from a dozen clones, and half that with `-trimpath`. Nodes then answer 503. Trimming it breaks any build that is under way.
- **Four crowded cores hide what wake-ups cost.** A change that saved a fifth there saved 8% on a quiet machine.
- **To find a browser's test that fails by chance,** run six files at a time on four cores, or slow the browser's processor.
- **Have every step attacked before it lands.** Every group of fixes had passed its own tests, and nearly every check found a new loss, leak or silent fault in it.
- **Keep the main branch at a commit that has passed,** and gather work on another.
- `make mutants` is about three core-hours, and `make model` over five. Start both on idle cores.
- The quiet machine's host is sometimes starved. Look at how long its cores waited before you believe a run.
- **Not traced:** one starved run of `TestNodesRefuseNoKindOfRequestWhileOthersRestart` had three 503s for a title; 0.4's "applied but not charged"; `ledger-handoff-1`; `lossy-lapse-1`.
