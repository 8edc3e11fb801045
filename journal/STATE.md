# The state

Release 0.4 adds matters, caps and bills, events, search, continuous backups and proxies, and it raised the ceilings by using more cores.
**It did not make a plain edit cheaper, and nearly every aim for speed is missed.** A first build of it, 5579637a, had losses and wrong answers that are now mended.

The figures are in two places: [one machine, beside earlier builds and other systems](../docs/performance.md), and [twelve machines](measurements/firm-for-ten-minutes.md).

## Open, worst first

The [known issues](../docs/known-issues/README.md) have the rest.

1. **What is left of the wrong answers is in [the limits](../docs/limits.md).** A machine that a site left under an earlier build, 5579637a included, has [no leaps](bugs/0.4/given-up-disks.md), so to return to it after a second bad disk can still lose edits. With two bad disks, a paused process that returns can give a lost version's name to another text.
   `proxy-dots-2` needs a proxy that decodes paths. A matter's `PUT` that leaves out `restricted` lifts the restriction, unless the field is only misspelt.
2. **At 50,000 edits/s on twelve machines, a lost machine still costs up to 38 s, for about a minute, and at other sites too** (`busy-takeover-1`). The aim is one second, which edits meet [at 6,000](decisions/warming-in-turns.md). Nothing was lost.
   The worst comes after the takeover. [The leads](measurements/firm-for-ten-minutes.md#the-third-run) are that `transfer.Puller.checkDisk` is not paced, and that the neighbours' commits slow to a second. **Begin here.**
3. **Firm holds 50,000 edits/s, but is not flat.** In ten minutes a node's CPU rose by a fifth and the typical wait doubled. Edits mostly wait for votes. Calm texts that shelve still merge each edit twice.
4. **One busy document** is limited by the text's jobs, and [may still stall](decisions/at-the-ceiling.md) beyond its ceiling. A busy node with over 4 GiB keeps 400 to 600 MB more garbage than 5579637a did, and that change was not timed by itself.
5. **Memory.** [A flood's window](decisions/early-texts.md) cannot fit in 80 MB, and Peak's needs the settled rivals on the disk. With early texts a site has its own copy far sooner, but [a node takes 40 to 60 MB more](measurements/figures-of-0.4.md), which is untraced. At a small budget the live heap gained 1 MB a minute, untraced. `many-agents` has no bound.
6. **Formatted text is slower than the plain text that we measure.** The first search or typed reference after a new line or any formatting counts every paragraph; [later ones share that count](decisions/kept-counts.md).
7. **Not traced:** one starved run of Peak had some 64 edits a site "applied but not charged", which [fits requests that came after the ledger was read](measurements/check-of-the-last-waits.md); one Day run under the race detector on starved cores left 69 edits unanswered; one starved run had 72 reads stale by 1 to 2 s; `ledger-handoff-1`; `lossy-lapse-1`; one failure of `TestBugARepeatedDecisionThatTheHistoryLacksTooIsRefused`.
8. **Smaller things:** a blank node trusts its format for a suggester's share (`policy/offer.go`); a document forgets places beyond 1,000 readers; the simulator's check at a view's start overlooks one lost entry a log, which only its final audit sees; `verify --tools` searches only for a space, so it cannot see a wrong sieve; a list of conflicts that meets a damaged chunk gets one 500; today's clients take a node of 5579637a for one of 0.3.

## What is left of each piece of work

| work | done | missed, or not done |
| --- | --- | --- |
| One document | [loans, inquiries and lanes](decisions/one-busy-document.md); [plans in jobs](decisions/plans-in-jobs.md); [sieves](decisions/sieves.md); [kept counts](decisions/kept-counts.md); [details on disk](decisions/details-on-disk.md); [early texts](decisions/early-texts.md); [votes before requests](decisions/at-the-ceiling.md) | The ceiling, the tails, and half the CPU: [profiles and rooflines](measurements/day-and-peak-in-0.4.md). A site that kept running gets no early text. The ring log is untried. No run of five minutes or an hour. |
| A firm | [overlapping cycles](decisions/as-few-threads.md); [shelved versions](decisions/shelved-versions.md); [moves that settle](decisions/settling.md); [busy texts stay whole](decisions/busy-texts-stay-whole.md); [warming in turns](decisions/warming-in-turns.md) | 25 ms, which a bare echo between the same machines misses too. 100,000 edits/s was carried only for 45 s, [earlier](measurements/where-the-time-goes.md). 90% under overload is not shown. The fill ran at an eighth of its rate. |
| Failures | [both faults of the links](decisions/links-on-quic.md); slow disks stand aside; clients leave silent nodes; `status` prices an override; one standing for a disk | Of [the table of waits](measurements/waits-again.md), only rows F, I and J were taken at Peak. I meets 2 s. J takes 2.0 to 2.8 s with a neighbour, and 9 to 13 without. A heal under 5% loss misses 3 s. `witness-1`, `one-wipe-waits`, `K30`, `K33`, `K34`, `known-32`, `lines-1`, `lines-4`. |
| Cold documents | [the list's index](decisions/list-index.md); returns by the index of changes; imports on all nodes | [At ten million](measurements/ten-million.md), lists, a return and an erasure miss their aims. 84 files a second, against 200. `K39`. A shard still has a cap, of a million documents. |
| Backups | [continuous, and checked](measurements/check-of-continuous-backups.md) | A provider's own S3, and bases of many gigabytes, are untried. |
| Matters and caps | [all four steps, checked](measurements/check-of-caps.md); [hard through upgrades and restores](decisions/caps.md) | 100,000 matters take 19 to 33 MB at a start, but 53 to 84 while a blank disk copies them. Caps can still wait for another shard (`caps-3`). Some of the providers' newest fields are refused. |
| Events and search | [all three steps, checked](measurements/check-of-search.md) | Under Firm the index falls behind, and says so. Ten million documents would take hours to index. The cost with Needs me polled was cut from 6%, and not measured again. |
| The release | nginx, `dev --secure`, metrics by route, the short manual | The dashboard's queries are tested, but it was never opened in Grafana. Six of the awkward things are known issues. |

## What to build on

- **Format 13 closes with this release.** Stores of 5579637a must open too. Name the released commit, and keep its sample. The next change of layout or meaning needs format 14: [how](../docs/formats.md).
- **Shards step on several goroutines.** Whatever replicas share must be safe for that, and touching another shard's document needs `PauseOthers`.
- **Any text may have its old versions on the disk.** Ask `IsCold` before using a base in a step.
- **A text may be early,** and then panics if it is asked for its conflicts' details. Read with `Whole` for those.
- **A version that a client has been told binds later reads** (`Show`). Background readers, such as the index of words, must not set that.
- **`quillmesh_edit_phase_seconds`** says where edits wait.
- **Rights** are decided in `access.Table.decide`.
- **`make generated`** writes every derived file. A new route also needs rows in `docs/bounds.md`, in the API's test of endpoints, and in the clients' table.
- **`internal/check/upgrade`** upgrades six nodes of 624dc21e under load. Run it after any change between nodes.

## Checks

| check | result |
| --- | --- |
| `.ci/run`, from a new clone | 9bc88e70, on a crowded machine: 5,322 passed and 8 failed. Two were mended: an edit's allocations, and a circle of imports. Six were timed or loaded tests on starved cores. Two of those miss 3 s by a little whenever cores are short: `TestAResetDuringAReturnCostsLittle` and `TestALostRequestForChunksIsRepeatedInTime`. |
| `make word` | It twice ran out of its 30 minutes on a crowded machine, with no failure, and now has no limit. For 5579637a its tests passed in parts. |
| A record under faults | For 5579637a, with security, node groups, caps and events: [no loss, leak, overspend or wrong answer in 690,000 edits](measurements/check-of-the-release.md). [Since then](measurements/check-of-counts-and-queues.md), in separate runs: nothing wrong, and planted faults were caught. Both were on a crowded machine, and failed time limits, so those are not shown. |
| Every machine loses power | [Nothing acknowledged was lost.](measurements/firm-for-ten-minutes.md#every-machine-loses-its-power-again) |
| `make model` | It passed whole on c50ab937, before the model had leaps. With them the exhaustive searches passed. The first ten million walks had found nothing, and had not ended, after over two core-hours, when we stopped them. |
| `make mutants` | **It has not passed whole.** All 368 of the simulator's that can be caught were, at 2a0ea96d. The two redundant ones must pass 2,000 seeds of every kind, and each attempt met a seed that fails with no mutant too. Those seeds are mended, and the last attempt ended at seed 45. Those of sheets and seals were all caught for 5579637a. |
| An independent attempt on each step | [The records](measurements/README.md). The checks' own mends were mostly only read: those of the carry, of twins in backups, and of warming. Nor had level 0's threshold an attempt, or a clear gain in a cluster. `wasPassedBy` has its model, but only a weak one. |

Not run: `make sim`, `make soak`, `make performance` in one piece, Word itself, and real providers.

## Working on one machine

- **A whole run of the tests needs the whole machine,** for over half an hour. Beside other work it takes half as long again, and fails timed tests. Shortening it is overdue.
- **Keep the main branch at a commit that has passed,** and gather work on another. Two stages' work waited because of ten failing tests.
- `make mutants` is about three core-hours, nearly all for [two redundant mutants](decisions/mutants.md). `make model` is over five. Start both on idle cores, and not beside the tests.
- **Have every step attacked before it lands.** The last checks found [two permanent outages](measurements/check-of-the-last-wrong-answers.md), [a loss](measurements/check-of-the-last-waits.md) and [a passed cap](measurements/check-of-the-carry.md) in new work that had passed its own tests.
- The quiet machine takes one benchmark at a time, and its host is sometimes starved. Look at how long its cores waited before you believe a run.
- Filling ten million documents on the quiet machine took over 15 minutes, and was cut off. Plan for that.
- For Firm on separate machines, use three load machines a site. Checking the ledger of a ten-minute run takes five minutes more.
