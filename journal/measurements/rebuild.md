# The rebuild: what it achieved, and what it did not

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

The engine's middle was rebuilt so that a shard may have any size and age, in parts that a stranger can hold. Each decision has its own entry.
This one compares the result with 0.1 (834a5a7), and lists what is still wrong.

## Size

| | 0.1 | now |
| --- | --- | --- |
| the largest struct, `Replica` | 114 fields, 219 methods | 31 fields, 101 methods |
| `Node` | 37 fields, 140 methods | 28 fields, 98 methods |
| lines in the package `replica` | 6,018 | 2,300 |
| lines in all that is now `internal/core` and `internal/node` | 22,958 | 38,500 |

Lines leave out tests and generated code. **The whole is two thirds larger.** Some of that is new work: chunks, history, the memory budget, revocations, dates that go back, and reading the disks of 0.1.
The rest is what it costs to name things in full and to put an interface between parts. We did not measure the shares.

## An independent reader

A reader who had only the code and [the specification](../../docs/protocol.md) explained correctly how an edit is acknowledged and how a site returns with an old disk.
They then made a dropped site wait two seconds before it returns, by changing one file and its test. Five existing tests noticed, as they should. We did not keep the change.

They stumbled in 13 places, which we mended. The worst was that nothing said *who* takes a site back: they looked for the rule among the members, and it is the returning site that proposes.
"Caught up" had three meanings and no definition, the rule for dropping a member was simpler in the document than in the code, and four names each meant two things.

## The release's seeds

Each ran with its flags from [the check of 0.1](release-check.md), on one machine of eight cores. **None ran to its full length, and none on the last commit.**

| seed | 0.1: rounds, late answers | build | rounds | wrong | late |
| --- | --- | --- | --- | --- | --- |
| 583920147 | 10, 3 | a034b5a | 1 | **55** | 0 |
| | | c21c6b1 | 8 | 0 | 2 |
| 274058319 | 10, 412 | a034b5a | 1 | **27** | 2 |
| | | c21c6b1 | 8 | 0 | 1,010 |
| 358146920 | 7, 2,332 | a034b5a, with `--clashes 2` by mistake | 1 | **24** | 392 |
| | | c21c6b1 | 1 | **1** | 133,752 |
| | | f0e2931, with b0fec16's change | 3 | 0 | 7,622 |

The wrong answers of a034b5a were all [reads of a text whose merging lagged after a restart](../decisions/documents-apart.md#what-went-wrong-on-the-way). The other was [a starved machine](../decisions/starved-nodes.md) on which a node was not seen to recover.
In node groups on eight cores, late answers are **more frequent than in 0.1**. The machines' speed varied, so we cannot say how much of that is ours.

Seed 916473025, with the extended faults, very large edits, batches and watches of ranges, ran 20 rounds of two minutes on c21c6b1 with no wrong answer. One round had 16,952 late ones.
In it a retired site came back, and a second site was killed 0.8 s later, before three shards had taken the first back. Those waited 32 s for the second to return, which is a [stated limit](../../docs/limits.md).

### The seeds again, with review, Word and spend

They ran once more, each on one machine of eight cores. Two failed, and neither has since run to its full length.

| seed | 0.1: rounds, late answers | build | rounds | wrong | late |
| --- | --- | --- | --- | --- | --- |
| 583920147 | 10, 3 | d885264 | 9; the machine was lost before the tenth was read | 0 | 2 |
| 274058319 | 10, 412 | d885264 | 6 | **6,249** in the last: [four shards never recovered](late-answers.md#four-shards-that-never-recovered), so their final texts were old | 75,669 |
| | | 0639bf5, with that mended | 4, for lack of time | 0 | 2 |
| 358146920 | 7, 2,332 | d885264 | 7 | **1** in the last: a node on the overloaded machine was not seen to recover | 82,493 |
| | | 0639bf5 | 4, for lack of time | 0 | 20 |

## The simulator

The default count of seeds passed all along. Tens of thousands found more, so run `make sim` after any change to the engine.

| found | how often | |
| --- | --- | --- |
| a write of the old log after a snapshot | 3 in 75,000 | [mended](../decisions/documents-apart.md#what-went-wrong-on-the-way) |
| two wrong clocks ended a version's window | about 1 in 400 of the seeds with two wrong clocks | [mended](../decisions/documents-apart.md#purging-idle-documents) |
| tokens in transit were lost for a date | once | [mended](../decisions/pool-clocks.md) |
| one fast clock freed a hold after a pause | three times | [mended](../decisions/pool-holds-and-limit.md) |
| a restart fenced itself for ever | once | [mended](../decisions/recovery-without-an-operator.md) |
| **a refilled site lacks part of a document's history** | twice: 500001003729 and 250001102117 at 91595df | [mended](../decisions/whole-history.md) later |

In both of the last cases, disks were wiped and shards moved in quick succession. They were [traced and mended](../decisions/whole-history.md) before anything read the history.

About 24,000 seeds of all kinds passed on the last engine change (cf46099), and [an independent check](check-of-the-rebuild.md) of it on real processes found no wrong answer.
The liveness check fails [1 of 30,000 seeds](../decisions/one-view-change-rule.md), where 0.1 failed 7. `make mutants`, with 300 seeds for each, passed for all 138 at c21c6b1. `make model` has not been run whole.

## Speed

Peak takes [6% more CPU](../decisions/node-loop-parallel.md) than in 0.1 on one machine, and [more on separate ones](tail-and-firm.md), where its p99 is about a millisecond longer.
[Hot with single edits](hot-and-overload.md) has a ceiling a fifth lower. [Starts and refills](starts-and-refills.md) met their targets for one document, and missed them for a hundred.

A site that woke after being dropped made the others wait 400 ms. It proposed a view on an answer from before its pause, which one site promised and the other refused.
It now asks again first, and the scenario `wake-after-being-dropped` shows no pause.
On real processes the p99 of `bench site-failure --fault pause --duration 12s` fell from about 255 ms to 19 and 24, on a different machine. 0.1 had 5 to 13.

`make attacks` at 0302143, on quiet machines, kept every node within its budget. One of its 38 runs, `full-logs` at 512 MB, had a gap of 542 ms where 500 are allowed.
