# The check of release 0.2

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

An independent check, by someone who had read the contract, the documents and [the checker](../decisions/independent-check.md), and who read the implementation only to explain findings.
[The promises](../../docs/promises.md) were listed afresh. It had about an hour, so it is much shorter than [the check of 0.1](release-check.md).

The first runs were of **c93bf7d**, and the last of **5f69487**, "the final build" here.
One change came after that: 2abfcce paces bulk connections, to speed up a refill. It had only one round, of a minute (`--seed 417258903 --tools`: 11 faults, 86,226 edits, nothing wrong or late), and promise 2's times below are from before it.

| | faults | edits acknowledged | rival rewrites | model calls | lost, charged twice, tokens over, wrong reads, conflicts unlisted | nodes that did not recover |
| --- | --- | --- | --- | --- | --- | --- |
| c93bf7d | 1,816 | 9,193,065 | 768,326 | 238,332 | 0 of each | 3 (findings 1 and 2) |
| 5f69487 | 681 | 3,504,710 | 362,087 | 119,556 | 0 of each | 0 |

- **One failure is unexplained** (finding 2), and its seed was not run again as far as the round that failed.
- **Promise 2's 3 seconds have little margin.** They were met on one machine, and missed for a distant client on separate machines.
- **Promise 6 is not always kept**, mostly with nine nodes on eight cores, and under packet loss.
- Four small departures from the contract or the documents are open.

## The contract's second part, sentence by sentence

A client written for this check spoke only the contract to real three-site clusters, of single nodes and of groups of two, without security. It made about 1,800 checks in a pass:
batches, watches of ranges, the three modes, races to decide and to settle, conflicts, history, reverts, comments, budgets, erasing, Word files built by hand, and model calls to a provider of its own.
It used each acknowledgement at once at another site, paged across sites, put awkward IDs in paths, wiped each site in turn, and cut one off.
Two of its cases are kept, in `internal/check/conformance/review_test.go`. Nothing was lost, applied twice or charged twice. These answers departed from the contract:

| departure | on the final build |
| --- | --- |
| A `limit` over 1,000 got 400, though the contract sets no maximum. | Fixed: the page is cut short. |
| Just after a suggestion was rejected, a lagging site refused to accept it as `outdated`, and not as `already_decided`. | Fixed in b20db7c. |
| A settlement that loses a race gets 409, and its ID is used up. The contract says that an ID is still free after a 4xx. | **Open**, and [documented](../../docs/review.md#conflicts). |
| A conflict's `original` has only the first 64 KiB that one patch deleted. The contract says all the words. | **Open**, and documented. |
| A retry of a suggestion that was outdated and then rejected says `outdated`, where [the documents](../../docs/review.md#the-three-modes) say `rejected`. | **Open.** |
| A suggestion or comment whose ID is just `/` cannot be named in a path. `.` and `..` can be, if the dots are encoded. A revert's ID may have only 120 characters. | **Open.** |

Two more could surprise a client. History is in the order in which a site applied the edits, so the times of concurrent edits need not descend.
And a comment whose words are all gone keeps a range if somebody inserted words among them.

## On one machine

Built with `CGO_ENABLED=0 go build -tags faults`. Each run had a virtual machine of eight cores for the nodes, the load and the judge, except the two marked †, which shared 32 cores.
Every `verify` in these two tables has `--secure --mixed-connections --faults extended`, and the load is Peak unless a rate is given. In node groups they add `--docs 40` and the fault `drain`, and in groups of three `handover`.
*Stalled* counts stale reads at a healthy site, and spells of 3 s in which a document had no acknowledgement there.

| `quillmesh verify`, on c93bf7d | rounds | faults | edits acknowledged | wrong | late |
| --- | --- | --- | --- | --- | --- |
| `--seed 171722918 --tools` | 10 × 3 min | 255 | 2,911,483 | 0 | 2 starts, of up to 4.1 s |
| `--seed 661550564 --batches --range-watchers 12` | 8 × 3 min | 205 | 2,332,128 | 0 | 0 |
| `--seed 220430595 --tools --pasters 3 --clashes 8 --rate 1000` | 10 × 3 min | 237 | 1,425,351 | 0 | in round 4: 143 stalled; 2 starts, of up to 4.3 s |
| `--seed 214351056 --nodes 2 --clashes 2` | 1 × 3 min | 28 | 276,788 | **1** (finding 1) | 0 |
| `--seed 346430705 --nodes 2 --rate 600 --size 1000000 --pool-limit 300000` | 15 × 2 min | 266 | 635,876 | 0 | 1 stalled |
| `--seed 141457829 --nodes 3 --rate 800 --size 1000000 --tools --batches --range-watchers 6` | 11 × 2 min | 158 | 892,650 | **1** (finding 2) | in 7 rounds: 324 stalled; 5 stale pools; 6 starts, of up to 4.5 s |

The machine of seed 661550564 was lost after its eighth round, with its evidence. We do not know whether it was taken back or ran out of memory; another machine, not ours, was found lost at the same time.

| `quillmesh verify`, on 5f69487 | rounds | faults | edits acknowledged | wrong | late |
| --- | --- | --- | --- | --- | --- |
| `--seed 709984583 --tools --batches --range-watchers 6` | 5 × 2 min | 77 | 958,780 | 0 | 0 |
| `--seed 835162047 --tools --batches --range-watchers 6 --pasters 1` | 1 × 2 min | 20 | 196,963 | 0 | 0 |
| `--seed 539630015 --tools --pasters 3 --clashes 8 --rate 1000` | 5 × 2 min | 93 | 485,172 | 0 | 0 |
| `--seed 214351056 --nodes 2 --clashes 2` | 1 × 3 min | 30 | 290,370 | 0 | 0 |
| `--seed 806921638 --nodes 2 --clashes 2` | 3 × 2 min | 46 | 609,430 | 0 | 1 stalled |
| `--seed 461958568 --nodes 3 --rate 600 --size 1000000` | 5 × 2 min | 78 | 306,305 | 0 | 0 |

Time ran out while the second round of seed 835162047 was being judged. The runs below lasted 3 minutes, or 2 where marked *. A number in brackets is `--nodes`.

| command | build | seeds | faults | checked | wrong |
| --- | --- | --- | --- | --- | --- |
| `verify reviews` | c93bf7d | 588629028, 274708390 (2), 211511539, 848782078 (2), 213188593, 667793688 (3), 995532421, 130175968 (2) | 319 | 768,326 rewrites, 10,233 clashes | **1** (finding 1) |
| `verify reviews` | 5f69487 | 588629028, 604111919* (2), 734109969, 270948316*† | 155 | 362,087 rewrites, 4,056 clashes | 0 |
| `verify calls` | c93bf7d | 247356355, 223171280 (2), 761184089, 520538755 (2), 201251865, 718721102 (3), 310664321, 974562761 (2) | 347 | 238,332 calls, of which 46,369 were billed | 2, by [a wrong rule](#a-fault-test-that-was-changed) |
| `verify calls` | 5f69487 | 247356355, 823615266* (2), 411472400*, 437606959* (3), 593017482*† | 172 | 119,556 calls, of which 20,728 were billed | 0 |

We stopped a run of seed 734109969 on c93bf7d just before its end, to use its machine. It then judged its broken-off record, and reported thousands of errors. We count it as void; the seed is clean on the final build.
Runs on the builds between, mostly in search of finding 1, had over 1,000 more faults and nothing wrong.

## On separate machines

Each site had a machine of six cores, with security on, and a recorder that no fault touched. **Packets were up to 60,000 bytes**, so a real network is slower.
The round trips were 80, 160 and 240 ms, made by delaying all that kestrel-bay sends by 80 ms and all that northmoor sends by 160, answers to clients included.
The commands are those of [the check of 0.1](release-check.md#on-separate-machines).

| build | seed | faults | edits acknowledged | wrong |
| --- | --- | --- | --- | --- |
| c93bf7d, groups of two | 483920571, `--batches --range-watchers 6`, 7 min | Power lost at all three sites | 718,789 | 0 |
| 95a4bb4 and then 5f69487, one node a site | 628407193, `--pasters 1`, 400 s | A rolling upgrade. Power lost at varnholm, and at all three. 5% packet loss everywhere, with reordering and duplicates, and then 25% at northmoor. kestrel-bay destroyed, power lost at northmoor meanwhile, and a new machine after 85 s. Power lost at all three | 657,690 | 0 |
| c93bf7d and then 268c084, groups of two | 719304862, `--pasters 1`, 9 min | Much the same | 423,593 | **11** (finding 3). Not in the totals |

The judge skips time limits here, so we read them from the second record. Every start that we timed took at most 1.8 s, and the new machine's 1.5 s; the times of the destroyed machine went with it.
A site went a second without acknowledging only while it was down or starting, or while both others were. Under packet loss 106 reads at northmoor were stale, by up to 1.7 s, and at 25% there 15 answers took over 5 s.

## Promise 2 at its stated load

`quillmesh bench catch-up`, at Peak on 3 MB, with security on and one run each. The time is until a client has the whole text from the returning site, not stale, and the same as another site's.

| | wiped | 600,000 edits behind | 3,600,000 behind |
| --- | --- | --- | --- |
| One machine, c93bf7d | 2.98 s | 2.74 s; 1.74 s after a cut | 1.99 s |
| One machine, 5f69487 | 2.14 s | | 2.33 s |
| Separate machines of eight cores, 608a663 | **7.86 s** | **4.20 s** | |
| The snapshot | 30 to 33 MB | 46 to 49 MB | 146 MB |

On separate machines the node said that it was ready after 1.5 s both times. The client was 160 ms away from it, so those two times include a handshake and 3 MB over that link. We did not trace where the rest went.

## Findings

| | finding | now |
| --- | --- | --- |
| 1 | **A node did not stop within 20 s of SIGTERM.** Seed 588629028 showed it in 5 runs of 5. The stop waited for one job of the history's index. That job ended only after 8 MB of entries, which suggestions do not make, and copied a long list of pins for each of them. Seed 214351056 showed the same sign once, with no stacks. | Fixed in 30342bc. Both seeds pass on the final build. The second also passed before the fix, so its cause is not proved |
| 2 | **A node did not recover** (seed 141457829, round 11). After a node of varnholm died and one of kestrel-bay crashed, kestrel-bay refused edits of 11 documents as `overloaded` for about 25 s. Then a retry of an old edit got 503 `recovering` there for a whole minute. Nothing was lost, and the texts converged. | **Open.** It may be the stalled refill that a7a3eaf mended. The seed needs 28 minutes to reach that round, and we had time for four rounds, on 95a4bb4 |
| 3 | After a rolling upgrade, six documents could not be loaded at any site. We had picked two unreleased builds on either side of 21f7fa8, which changed an encoding and kept format 8. Nothing refused the upgrade. | Our mistake, but it shows the cost: once a format is released, any change to its sample disk must raise it |
| 4 | Late: with nine nodes on eight cores, healthy sites were stale or refused edits, and starts were slow. Those four rounds on 95a4bb4 had 254 stalled, 29 stale pools and a start of 10.4 s. | **Open.** That machine had 26 to 32% steal. Another, with 0.5% and at 600 edits/s, had nothing late on the final build |
| 5 | Late: with one node a site, starts with two sites' clocks ahead took up to 4.3 s. In one round with very large edits, healthy sites were stale by up to 2.8 s. | Not seen in the final build's shorter runs, and not traced |

We first looked for finding 1 with short runs and some 400 stops, and found nothing: it needs a long history of suggestions. Its own seed showed it at once. The test rig now has a node that will not stop print its stacks.

## A fault test that was changed

The rule `overcharged` of `verify calls` excused a full charge if a fault began within 3 s of the call's sending. On seed 247356355 two calls waited 2.3 and 2.8 s for their holds,
and were still running when their site was cut off, 3.02 s after they were sent. Their outcome was unknown, so the contract has them charged in full, and the rule was wrong.
The window now ends 2 s after the provider heard the call. That is shorter than before for every call that was heard within a second. Someone who did not write the change read it, and found it as strict.

## Not covered

- The plan for this release asked for 10,000 faults, the Day load, and browsers and model calls among the clients of `verify`. We ran Peak only, with no browser, so **promise 7 was not checked here**.
- `verify reviews` and `verify calls` have no security and no wrong clocks, and ran on one machine only.
- Word files, erasing, reverts, walls and the audit log were never under random faults. No real provider was called.
- Packets of 1,500 bytes, partitions and wrong clocks on separate machines, and an outage of over five minutes.
- Of `make attacks` we ran only the first 17 runs at 512 MB, on 40bfda3. No node passed its budget. `tiny-refill` failed, with a gap of 516 ms; 2b3ce56 is meant to mend that, and we did not repeat it.
- The simulator, which others ran.

## After the last change

Two changes came after 5f69487: the pacing of copies, and the cure for [a text that was loaded again for ever](long-outage.md). We, and not the independent checker, then ran two rounds of two minutes on 11634b0, each on eight cores. Every promise held.

| `quillmesh verify` | faults | edits acknowledged |
| --- | --- | --- |
| `--seed 830417526 --secure --mixed-connections --tools --batches` | 27 | 180,325 |
| `--seed 492750163 --nodes 2 --clashes 2 --secure --docs 40 --faults usual,drain` | 22 | 210,855 |
