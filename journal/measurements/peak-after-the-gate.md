# Peak on a real contract, after the fixes of 0.4

Status: a record of one build.

The fixes add work to every replica: a check of each entry's format, a note of races with formatting, and a second question about rights. We wanted to know that an edit costs no more, and that every answer is right on text that we had not made up.

The document was 3,001,790 characters of real legal prose, some of it not ASCII. It was imported into `quillmesh dev`, and `quillmesh-lab bench peak --doc NAME --duration 30s --site …` ran against that, without TLS.
The builds took turns on 32 cores of an AMD EPYC that ran nothing else. Every run passed every check: each answer, one text at all sites and watchers, no edit lost or doubled, and the ledger.

| ms above the floor | 624dc21e | 1697c117 |
| --- | --- | --- |
| acknowledged, p50 | 3.67, 3.13, 3.62 | 3.52, 3.17, 3.46 |
| acknowledged, p99 | 7.17, 5.78, 6.76 | 6.69, 5.96, 6.72 |
| seen elsewhere, p99 | 11.42, 10.54, 11.07 | 11.07, 10.69, 10.98 |
| the busiest node's cores | 1.22, 1.11, 1.21 | 1.20, 1.12, 1.19 |

The two cannot be told apart. This document has no formatting, so it has no races to check. [With formatting under load](check-of-looks.md) a node took about a quarter more CPU, on a crowded machine.

## Again, on the stage's last build

375dfd5c and 624dc21e again passed every check in three runs each. The host starved the machine in five of the six, for 284 to 507 s of waiting cores a run, so their times say nothing.
The p99 of an acknowledgement was 1,841, 531 and 601 ms above the floor for the new build, and 5.6, 539 and 642 for the old.
