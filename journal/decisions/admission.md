# Admission by time, fair by writer

Status: taken back, for [windows that follow the rate](../bugs/0.3.1/K27.md).

**Problem.** Promise 15 says that overload costs only the excess. The limits were counts, each for one shard or one document: 8,192 requests in an inbox, 5,000 entries not yet applied, and 5,000 edits not yet merged.
But 64 shards share one loop, so together they queued many seconds of work. Callers gave up after 3.3 s, and their edits were applied all the same. Where a limit did act, it refused a typist as often as a flood.
`bench overload` now has many documents, retries and a light writer at each site, and showed both faults.

## The design

`node/admission` has a gate for each loop, and one for each document whose edits wait. A gate is a window with a queue.

- **A window, not a rate.** Each answer admits the next edit, so admission follows the cost of edits at once, with no estimate of it.
- **Its size follows the measured wait,** as in FAST TCP. Each site aims to keep 40 ms of all sites' work waiting. Other sites' entries stand in the same queues, so the three come to equal shares with no message.
  A slow site narrows only its own window, and so cannot throttle the other two.
- **The waits:** in a host's inbox, for committed entries to be applied, for a merge, for a document's [rate limit](flood-rate-limit.md), and for cores. That rate limit now delays an edit, and its own rule for typists is gone.
- **A full window refuses nothing.** Refusals begin only once an edit has queued for a second. So a wrong guess about a stall costs time, and no answer.
- **The lightest writer goes first,** by what it has offered in two seconds, and may overfill the window.
- **An edit whose caller's 3.3 s have passed is not logged.** A client that hangs up sooner is not noticed, because `express` reads nothing while it waits.

## Figures

All on a shared machine whose speed varied by a factor of two or more, one run each, with the load and the three nodes on eight cores. Trust only large differences.

| load | cores a node | build | acknowledged a second | light edits taken | the wait is back in |
| --- | --- | --- | --- | --- | --- |
| 3,000 documents, 30,000/s in batches, 15 s | 1 | before | 461, and none at the end | 0% | not in 10 s |
| | | a first draft | 4,547 | 98.9% | not in 10 s, at 5,000/s |
| one document, 24,000/s singly, 15 s | 1 | before | 5,811 | 46% | 6.8 s |
| | | a first draft | 6,878 | 98.9% | not in 10 s, at 4,000/s |
| one document, 27,000/s singly, with retries, 25 s | 2 | now | 14,088 | 100% | 2.3 s |
| 5,000 documents, 30,000/s in batches, TLS, one credential, UUIDs, 15 s | 2 | now | 13,580 | 100% | 2.4 s |
| 15,000 documents, 9,000/s in batches, with retries, 20 s | 3 in all | now | 4,440 | 100% | 1.0 s |
| one document, 18,000/s in batches, `--memory 1GB`, 150 s | 3 in all | now | 5,632 | 99.6% | not in 10 s, at 3,000/s |

The wait counts as back at a p99 of 100 ms above the floor in the first five rows, and of 200, 500 and 200 in the rest. The ceilings were guessed as a third of the offer, and not found, so these runs do not show the 90%.
With single edits the load ran out of connections, and never sent 22 to 45% of them. Under overload the median acknowledgement took 0.5 to 2.3 s, and the median refusal 0.5 to 1.3 s where it was timed. A batch's refusals wait for its acknowledgements.

The last run stayed within 925 MB. Its ceiling was the document's rate limit, which fell from 4,400 to about 2,600 edits a second, and so below the load that followed.

## What we tried

| | what came of it |
| --- | --- |
| Strict order by weight from the start | In the model, the writer of one burst was overtaken until overdue: 608 refusals at 70% of the ceiling. Until a gate sheds, edits that have waited half a second now go first. |
| Weights fixed on arrival | Heavy writers who retry at another site are new there, and in the model 4 of 267 light edits were refused. Queued edits are now weighed again in each interval. |
| Halving the window when the wait passed 2 s | It then stayed shut for seconds, and 3 of 72 light edits were lost. A window now never shrinks by more than what leaves it. |
| Refusing only at the end of an interval | A batch was first split among up to 64 goroutines, only to be refused. An edit that stands no chance is now refused before that. Its own gain was not measured. |
| Counting the wait for cores from 350 ms | On three cores in all, with single edits, goodput fell from 5,046 to 2,515 a second, though the wait was back in 0.5 s for 8.7. It now counts from 1 s. |

Not built:

- **A rate for each writer.** It needs an estimate of capacity, which an edit's cost moves tenfold.
- **Equal shares for all writers.** That protects only those below the equal share, which is two edits a second among 5,000 heavy writers. The price of our order is that the heaviest may get nothing until it backs off.
- **The time to commit as the signal.** A failed or slow link would pass for overload.
- **Telling other sites of one's wait.** It would keep the slowest site fresh, but let it set everyone's pace.

## What is left

- **Refusing a single edit is not cheap.** Reading its request and writing the answer took about 100 µs on that machine, where we reckon all the rest of an edit at about 70 at each site.
  A node that is short of cores, and not of loop or merging time, cannot both refuse twice its ceiling of single requests at once and keep 90%. It keeps its goodput when clients batch, back off, or run out of connections.
- **Such a node is slow while it is overloaded.** Its loop, disk and links wait for cores behind thousands of requests, and the runtime has no priorities.
- **The slowest site can be stale** for as long as a document is overloaded, since the other two set the pace. Once it is seconds behind, its light writers too must go to another site.

## Taken back

**This is not in the product.** Commit a00d024d has it. It failed `TestTheContractIsNeverShutOutOfMemory` twice, with gaps of 17 and 3 s against a limit of 3.
Both runs were on a crowded machine, on which the build before it once had a gap of 4 s too. But once memory was full, the rates differed far more than crowding explains:

| one run of each, side by side | the contract, edits/s | one other document |
| --- | --- | --- |
| a7ae731c, just before | 250 to 850 | 22 to 25 |
| with admission | 25 to 670 | 1 to 15 |

Our guess is that edits which wait for a text to load, or for their document's turn, keep their places in the loop's window, which then has none for the others. They should give those up while they wait.
The loads of `longOutage` also took over twice as long, which is not traced.

## From the work that was held back

These lines were written for [that patch](held-back.md), and describe it, not the product.

- **A window has two floors,** since not every wait is the edits' doing. It always has room for the edits of half a second, at the present rate of three equal sites, and of three quarters while nothing is being refused. A loop's also has at least 1,024 places.
- **What waits for its own document holds up no other.** An edit gives up its place in the loop's window while it waits for a load, a merge or the rate limit. It keeps the one in its document's.
- **A full window refuses nothing.** Refusals begin only once an edit has queued for two seconds, or for one if the queue holds over four seconds of work. So a wrong guess about a stall costs time, and no answer.
### Figures of the first version

That had no floors, kept waiting edits in the loop's window, and refused after one second. "Now" in this table means that version.
### Taken back, and mended

The first version (a00d024d) was taken out again. It failed `TestTheContractIsNeverShutOutOfMemory` twice on a crowded machine, with gaps of 17 and 3 s, and the loads of `longOutage` took twice as long.
We guessed that edits which waited for a text kept their places. They did, but a trace of the windows showed that mending this alone changed little. There were two larger causes.

- **The window took every wait for its own doing.** It shrank for as long as the loop's wait was over 120 ms. A node that collects garbage and loads texts on shared cores waits longer than that with no edits at all.
  So the window fell to 64 places, each held for over a second. A floor of half a second's edits only slowed that fall, since the rate fell with the window. The 1,024 places stop it.
- **One stall began the refusals, and a bulk writer kept them going.** It sent a new batch for each that was refused, so the queue was never short again.

The load of `longOutage` for 20 s, with a site down. The builds in a row ran at the same time on five cores, once:

| edits acknowledged a second, and the part refused | no admission | the first version | the build in question |
| --- | --- | --- | --- |
| with waiting edits set aside, and the floor of half a second | 6,475, none | 5,593, 19% | 5,096, 27% |
| with both floors and the later first refusal too | 7,763, none | 6,832, 24% | 8,160, none |

The changes in the second row were not timed apart. With all but the 1,024 places, the memory test passed, and once memory was full the contract kept all its 960 edits a second, and another document its 24.
The first version had given them 25 to 670, and 1 to 15, but on a more crowded machine. With three such clusters on five cores, no build keeps up: the contract got about 100 a second with the first version, and none without admission.

`bench overload` for 12 to 14 s, with the load and three nodes on eight cores, one run each. The ceilings were again guessed as a third of the offer:

| load, in edits a second | acknowledged | in the last fifth | light edits taken | a refusal, p50 | p99 within 200 ms again |
| --- | --- | --- | --- | --- | --- |
| one document, 60,000 in batches | 18,700 | 14,000 | 100% | 0.8 s | 2.0 s |
| one document, 36,000 singly (45% never sent) | 14,600 | 12,700 | 100% | 0.24 s | not timed |
| 3,000 documents, 24,000 singly, with retries (36% never sent) | 7,800 | 10,400 | 100% | | 2.6 s |
| 15,000 documents, 24,000 in batches | 8,300 | 9,700 | 100% | 1.2 s | not timed |
| the same with TLS and UUIDs, when the machine was much quicker | 18,900 | 23,400 | 100% | 1.0 s | 0.5 s |

The second and fourth rows came before heavy edits' time in a short queue was cut from 1 s to 250 ms. In the first, edits waited to be merged throughout, so the fall is in the speed of merging, as the text ages.
In the fourth, the trace shows the loop's wait back at a few ms within 2 s. An earlier run with 15,000 documents [never recovered](../measurements/figures-after-one-trip.md#overload). We saw the same when we guessed the ceiling at twice the truth:
the "half" that followed was then all that the nodes could carry. That is the likely cause, but we did not repeat that run.

- **We have not shown 90% of a ceiling that was measured.** Nodes of one core carried 20,200 edits a second for 5 s, and 12,700 when offered three times that in batches, in one run beside other tests.
- **Day still collapses:** see [overload-day-1](../bugs/0.3/overload-day-1.md).

## When refusals begin, since

Nothing is refused while those who queue can still be answered in time, or while new edits come more slowly than the node answers, unless one has queued for 3 s. So a burst or a stall costs only a wait.
A flood is refused after 0.3 s: that is three times the node's recent rate, with over 8,192 edits queued, and more than it answers in 2.5 s. Searches and outlines give way first, because they begin agents' tasks.
