# The state

Release 0.4 is being made in four stages. **Two are over.** The second raised the ceilings by using more cores, and began matters and events. It did not make an edit cheaper, and every aim for the tail is still missed.

| stage | work | state |
| --- | --- | --- |
| 1 | The gate, and the ground | done |
| 2 | One edit's path on one document and for a firm; grey failures. Begin matters and events. | landed as below |
| 3 | Follow the bottlenecks; Firm on separate machines; ten million documents, backups, caps and search | not begun |
| 4 | Measure, check the promises, shorten the manual, and release | not begun |

The figures are in two places: [one machine, beside 0.3.1](measurements/after-the-first-speed-work.md), and [twelve machines, phase by phase](measurements/where-the-time-goes.md).

## Open, worst first

No loss or silently wrong answer is known but the first, which stands in the limits. The [known issues](../docs/known-issues/README.md) have the rest.

1. **A loss, by reading only,** with two bad disks and a fast clock: [given-up disks](bugs/0.4/given-up-disks.md).
2. **Starved node groups do not settle** (`starved-groups-1`, `one-wipe-waits`). Three independent checks saw it under the race detector, and one saw four shards set aside with no disk lost. Those runs were not judged, traced, or compared with 0.3.1. Placing by load and standing aside may have made it worse. **Begin here.**
3. **`clients-hop-1`,** which this stage caused. Leaving a silent node cut the slowest edit from 6 s to 0.8, but under overload clients hop, and watches never go back to the host.
4. **`taking-turns`.** Old bases in 150 documents at once, with memory nearly full, stopped a node for good. [A mend that is not shown to work](measurements/check-of-shelved-versions.md). Unsettled conflicts and `draws-in-memory` also grow, so memory is not yet flat.
5. **One Day run on crowded cores left 5,458 edits unanswered,** as the load ran out of descriptors. Not traced.
6. **A footprint can outlast its patch's record.** That panicked on one seed in 2,000, and is now guarded, but its cause is not known. Sweep more seeds of `TestBatchesAgreeWithApply`.
7. **Smaller things, from the checks:** a blank node trusts its format for a suggester's share (`policy/offer.go`); a document forgets places beyond 1,000 readers; a stall within 0.2 s of a sudden load passes for a flood; `set-aside-1` fails about one seed in 1,000; `handover-stale-1` can fail the browser's failover test on crowded cores.

## What is left of each piece of work

| work | landed | next |
| --- | --- | --- |
| One document | [loans, inquiries and lanes](decisions/one-busy-document.md); scenes as bytes; [quicker redlines](decisions/quicker-redlines.md) | The collector, and then the hottest clause. Texts with formatting or pins still admit the old way, and shelved ones merge on one core. [Details on disk, and the text first](decisions/details-on-disk.md), are not built. Runs of five minutes and an hour. |
| One edit's cost | one writer for watchers; a cached clock | Nothing that shows. [One thread](decisions/as-few-threads.md) would save about 10%, and the ring is untried. Day takes 2.7 cores, and naming a version 1.5 s: [its profile](measurements/firms-tail-on-one-machine.md). |
| A firm | [overlapping cycles](decisions/as-few-threads.md); [shelved versions](decisions/shelved-versions.md); [checkpoints and scrubs that follow the changes](decisions/grows-with-changes.md); placing by load; held refusals | [What stands in the way](measurements/where-the-time-goes.md#what-stands-in-the-way). Ten minutes at 50,000; one machine cut and another frozen; 30 minutes of filling; 90% under overload, which 79 and 84% missed. |
| Failures | [both faults of the links](decisions/links-on-quic.md); slow disks stand aside; clients leave silent nodes; `status` prices an override; `witness-3` | `slow-partner-1`, `witness-2`, [`halves-6`](decisions/beside-a-retired-site.md), `one-wipe-waits`, `K30`, `K33`, `K34`, `known-32`, `lines-1`, `lines-4`. A site that is 12 MB behind on a thin line is often slower than it was. The table of waits, three times at Peak. Only the override reads `view.Standing`, and the model does not call `view.plan`. |
| Matters | [the details of a charge](decisions/charge-details.md); [matters](decisions/matters.md), in every interface | Caps, prices and the bill; the providers' current SDKs. 100,000 matters take 75 MB resident, against 50, and replaced changes are read at every start. |
| Events | [the cursor, streams, `forward`, mentions and seen](decisions/events.md) | Needs me, which gets 400; the screens; search; a million documents. A stale site's snapshot does not yet page from the index. |
| Cold documents, backups, the release | untouched documents cost nothing; narrow scrubs | All else. `decisions/held-back.patch` still has the index of names, and no longer applies as it is. |

## What to build on

- **Format 13 is open.** Add a row to `features` in `internal/wire/format.go`: [how](../docs/formats.md). For a request, ask the node's `Require`, since a blank disk has the base format.
- **Shards step on several goroutines.** Whatever replicas share must be safe for that, and touching another shard's document needs `PauseOthers`.
- **Any busy text may have its old versions on the disk.** Ask `IsCold` before using a base in a step.
- **`quillmesh_edit_phase_seconds`** says where edits wait. No metric shows workers, loans or shelving.
- **Rights** are decided in `access.Table.decide`. An edit still asks twice.
- **`make generated`** writes every derived file. A new route also needs a row in `docs/bounds.md` and in the API's test of endpoints.
- **`internal/check/upgrade`** upgrades six nodes of 624dc21e under load. Run it after any change between nodes.

## Checks

| check | when | result |
| --- | --- | --- |
| `.ci/run`, from a new clone | see below | not yet whole on this stage's work |
| `make model`, whole | c50ab937 | passed. The model of takeovers has since gained one weakening, and passes. |
| `make word` | the first stage | passed |
| A record under faults, with security on, in node groups | 11 rounds, up to 7786f4482 | [no breach in 475,000 edits](measurements/check-of-the-whole.md), and a planted fault was caught. One starved round made no progress. Promises 13, 15 and 17 to 19 were not checked. |
| Every machine loses power | f424eda75 | nothing lost |
| An independent attempt on each step | once each | [the records](measurements/README.md). Their own fixes were read by someone else, in most cases, but had no second attempt. |

Not run: `make mutants`, `make sim`, Word itself, real providers, and a0fbfdc beside this build.

## Working on one machine

- A whole run of the tests beside eight busy clones fails a dozen timed tests, and reaches a third of the others in half an hour. Stop the others first.
- The tests still take about twice the aim of twelve minutes. The durations of most new ones are not recorded: run `make test test-long RECORD=1` once on an idle machine.
- Eight clones fill 60 GB of Go's build cache in an hour, even with `-trimpath`. Deleting by last use is safe while they build.
- The quiet machine takes one benchmark at a time, so most of this stage's single figures are from crowded cores. Plan its turns.
- For Firm on separate machines, use three load machines a site, and run the earlier build on the same ones: they differ by a third from one cluster to the next.
