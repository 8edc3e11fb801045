# The check of the rebuild

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

An independent check by people who had read the documents and [the checker](../decisions/independent-check.md), but not the system's code. It recorded what clients sent and got back while nodes failed under load,
and judged the record against [the promises](../../docs/promises.md). The first pass was of bcce671. The second was of ef9b509, after the fix that the first pass led to.
Two more changes to the view change landed meanwhile, so a third pass was made, of **cf46099**.

**Promises 1 to 5 held in every run: nothing was lost, charged twice or overspent, and no answer was wrong.** The first pass found one stall, which 0.1 has too: [an override that never ended](#restores-and-overrides).
This check is minutes of faults, where [that of 0.1](release-check.md) was hours. **Promise 6 and the 5-second limit are still not always kept**: the one `verify` run with three nodes a site was late.

## On one machine

Built with `CGO_ENABLED=0 go build -tags faults`. Each round is two minutes. Each run had a virtual machine of eight cores, except the two of f92ae32, which shared a busy larger one.
X is `--faults extended --secure --tools --batches --range-watchers 6 --duration 2m --late-ok`, and S is `--secure --duration 2m --late-ok`.
D is `--secure --nodes 2 --docs 16 --faults dead-and-crash --duration 120s --rate 500 --size 1000000`, with which seed 1307 [found a wrong answer](../decisions/documents-apart.md) earlier in the rebuild.

| code | `quillmesh verify` | rounds | faults | edits acknowledged | wrong | late |
| --- | --- | --- | --- | --- | --- | --- |
| bcce671 | `--seed 5101 --faults extended` | 2 | 40 | 376,305 | 0 | 0 |
| bcce671 | `--seed 5102 --faults extended --nodes 2` | 2 | 36 | 417,827 | 0 | 0 |
| f92ae32 | `--seed 1307` D | 1 | 10 | 50,086 | 0 | 0 |
| f92ae32 | `--seed 5103` X | 1 | 21 | 187,117 | 0 | 0 |
| ef9b509 | `--seed 1307` D | 1 | 10 | 49,394 | 0 | 0 |
| ef9b509 | `--seed 5201` X | 1 | 17 | 189,595 | 0 | 0 |
| ef9b509 | `--seed 5202 --nodes 2` X | 1 | 22 | 207,980 | 0 | 0 |
| ef9b509 | `--seed 5203` X | 1 | 19 | 193,930 | 0 | 0 |
| ef9b509 | `--seed 5204 --faults extended --pasters 3 --clashes 4 --rate 1000 --mixed-connections` S | 1 | 16 | 98,843 | 0 | 0 |
| ef9b509 | `--seed 5205 --nodes 3 --docs 40 --faults usual,drain,handover` S | 1 | 18 | 194,611 | 0 | **2,221** |
| ef9b509 | `--seed 5206 --nodes 2 --faults extended --pasters 2 --rate 500` S | 1 | 21 | 50,080 | 0 | 0 |
| ef9b509 | `--seed 5207 --faults amnesia,empty-disk,old-disk,corrupt,clock --tools` S | 1 | 18 | 207,717 | 0 | 0 |
| cf46099 | `--seed 1307` D | 1 | 10 | 49,689 | 0 | 0 |
| cf46099 | `--seed 5301` X | 1 | 20 | 181,567 | 0 | 0 |
| cf46099 | `--seed 5302 --nodes 2` X | 1 | 20 | 192,195 | 0 | 0 |
| cf46099 | `--seed 5303` X | 1 | 19 | 196,393 | 0 | 0 |

The two runs of bcce671 also used the tools, batches and watchers of ranges. Their exact flags were not kept.

**Seed 5205 missed time limits**, with nine nodes and Peak on eight cores. 2,215 requests took over 5 s, and those that the summary lists took up to 5.8 s. Six times a healthy site acknowledged no edit of a document for 3 s.
The listed cases came in two spells: when a paused site woke during a drain, and when one site's disks were emptied as another site was killed.
The checker also saw 11 hiccups of its machine in that run, so a shortage of CPU is likely. We did not trace it, and did not run it again.

## On separate machines

There was one node a site, with round trips of 80, 160 and 240 ms and security on. A fourth machine ran
`quillmesh verify record --seed N --duration 180s --patience 90s --pool-period 10s --tools --batches --range-watchers 6 --mixed-connections`, and then `verify judge`.
The recorder and the judge were built at bcce671; the checker's code has not changed since. Both runs had these faults:

| second | fault |
| --- | --- |
| 16 | varnholm loses power for 4 s |
| 30 | northmoor is cut off for 7 s |
| 42 | kestrel-bay is paused for 5 s |
| 59 | all three lose power |
| 74 | what varnholm sends is lost for 7 s |
| 86 | kestrel-bay's disk is slow for 10 s, and then it loses power |
| 110 | northmoor restarts on a copy of its disk from second 52 |
| 128 | varnholm is cut off for 12 s, during which all three lose power |
| 152 | kestrel-bay loses power, and returns on an empty disk |
| 172 | northmoor is killed |

| code | seed | edits acknowledged | reads | wrong | days 99% spent | rivals both kept | starts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ef9b509 | 5002 | 293,242 of 335,004 | 348,159 | 0 | 15 of 19 | 1 of 150 | 1.2 to 2.0 s |
| cf46099 | 5003 | 271,782 of 336,465 | 347,956 | 0 | 7 of 19 | 2 of 176 | 1.2 to 2.5 s |

Promise 4.3 allows two contents under one ID to be kept when a site is lost. The judge does not know these faults, so it allows that throughout, and it counts nothing as late.
The times of starts are from the nodes' logs. They leave out the starts during the partition, which waited for the heal and were ready within 2 s of it.
We did not look into why the second run spent the pool on fewer days and had more edits refused (55,993 against 34,099).

**The first pass on separate machines recorded nothing.** Its script left out `--pool-period`, which `verify record` requires, so the recorder ended at once and five minutes of faults hit an idle cluster.
Nobody looked at its output until the end. That plan alone destroyed a machine, so a destroyed machine was not checked under load; the empty disk at second 152 stands in for it.

## Restores and overrides

`verify` does neither, so a small client was written for this check. It is not in the repository. It starts real processes, and spends at a hot spot that moves among 128 documents, so that tokens keep moving between shards and sites.

- **Restore:** it saves every node's disk at a different moment, kills everything, and restores the copies.
- **Override:** it pauses one site under load, wipes the other two, starts one of them empty, and gives the override.

Then it spends until the pool of 2,000,000 is dry. At each site, every edit in the texts must have exactly one row in the ledger, and the ledger's sum must equal `spent` and stay within the limit.

| code | what | runs | stalled for good | wrong or overspent |
| --- | --- | --- | --- | --- |
| bcce671 | restore, in groups of 2 or 3; twice spending before every node was ready | 8 | 0 | 0 |
| bcce671 | override, with 1 to 3 nodes a site | 20 | **10** | 0 |
| 0.1 | override | 2 | **2** | 0 |
| b56e3cb | override, with 1 to 3 nodes a site | 7 | 0 | 0 |
| ef9b509 | override, with 1 or 2 nodes a site | 4 | 0 | 0 |
| ef9b509 | restore, in groups of 2; once spending before every node was ready | 2 | 0 | 0 |
| cf46099 | override, with 1 or 2 nodes a site | 4 | 0 | 0 |

In the runs that stalled, some shards stayed down whatever the operator did: an override at every node, a restart, or the third site on an empty disk. Such a run never reached the check of its ledgers.
[The cause and the fix](../decisions/recovery-without-an-operator.md#an-override-that-never-ended) are in 0302143. Since then the first override has freed the cluster in all 15 runs, which include the seeds that had stalled.

These runs did not hit the moment in which [tokens are counted twice](../decisions/backups.md#what-remains) after a restore or an override in groups. That does not show that it cannot be hit.

## Documents that are not in memory

The rebuild lets go of a text that nobody uses, and `verify` keeps its documents busy. The same client therefore edited documents of 300,000 characters, in which every edit has a known result,
and checked plain, `fresh`, `after` and `at` reads, staleness, convergence and `spent`.

- **Idle:** one site reads nothing for 85 s. Its first reads come while it is cut off, or just after another site has been wiped. Cut off, it served 12 of 12 documents in each run.
- **Memory:** 600 documents under `--memory 256MB`, through a crash, a pause, an empty disk and a crash of everything, twice each.

| code | what | nodes a site | edits acknowledged | reads | reads without an answer, or 503 | wrong | peak memory of a node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bcce671 | idle | 1 | 96,632 | 18,514 | 319 | 0 | |
| bcce671 | idle | 2 | 78,086 | 15,013 | 313 | 0 | |
| bcce671 | memory | 1 | 31,154 | 8,446 | 710 | 0 | 193,420 kB |
| bcce671 | memory | 2 | 36,663 | 9,712 | 688 | 0 | 187,868 kB |
| ef9b509 | idle | 1 | 123,154 | 21,144 | 328 | 0 | |
| ef9b509 | memory | 1 | 37,101 | 8,763 | 822 | 0 | 185,860 kB |

The client also reads at nodes that are down or paused, and it does not judge time limits.

## Not checked

Packet loss, node groups on separate machines, `absence` (which needs rounds of three minutes), a soak, and all that [the promises](../../docs/promises.md) list as not checked.
