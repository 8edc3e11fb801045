# An independent check of one busy document

It attacked [loans, inquiries, trails and lanes](../decisions/one-busy-document.md), on six cores that other work shared. So the rates only compare the two builds.

## Found and mended

| what | cause | test |
| --- | --- | --- |
| Two sites could list different rivals for one version. c50ab937 has this too. | A rejected edit stands in as an empty one on the newest version, and that version passed for what its site had seen. Patches were then marked `told` too soon, and missed a later rival from that site. The batch was right, and `Apply` wrong. | `TestARejectedEditHidesNoConflictOfItsSite`, and seed 959 of `TestBatchesAgreeWithApply` |
| A plain rewrite lost formatting that its site already had, if that came after its inquiry was answered and the text was still lent. | The answer was checked again only against a text at hand. It is now void unless its text had all the formatting that has been applied. | `TestARewriteKeepsFormattingThatIsNewerThanItsInquiry` |
| A merge panicked, in one of about 2,000 further seeds. | A block's footprints were piled up by author, and one had outlasted its patch's record. Such a one now counts as nobody's. [Its block had split under the sweep](../bugs/0.4/outlasting-footprint.md). | `TestNoFootprintOutlastsItsPatchsRecord` |
| `bench overload` crashed at once. | Its light writers had no lookout. | the scenario's own |

The first guess for seed 959 was that a partition found one rival too many. Comparing each patch's rivals after every batch showed that the other twin had one too few.

## Overload, with retries

`bench overload --retry --batch 2ms --duration 15s`, the builds in turn. The ceiling here was about 15,000 edits/s. Each cell has the edits acknowledged a second, one figure for each run.

| offered | c50ab937 | now |
| --- | --- | --- |
| 20,000 | 15,000; 14,900 | 15,400; 19,000 |
| 30,000 | 11,800 | 15,500 |
| 50,000 | 8,700; 14,300 | 14,700; 16,000 |
| 75,000 | 5,300 | 11,000 |

Every run passed its checks, which include an answer to every edit. Goodput still sags at five times the ceiling, but half as far. The load program shares those cores, and was up to 0.9 s late.
Two things were worse in some runs: peak memory (up to 1,110 MB against 970), and at 50,000 one run's p99 for watchers (6.0 s against 3.3) and its light writers' share (84% against 96%).
The collapse at 65,000 and 80,000 on 32 cores was not tried again.

## What held

- An edit whose inquiry has been answered is still refused if its document is erased, or its base expires. A read ends a loan that would go on. `service/loan_test.go` keeps these.
- Comments and suggestions that come after an answer change no plan, since only the base decides whether one is needed.
- Three nodes under the race detector took 136,000 edits on old bases in two runs, with pastes, comments, suggestions, formatting, erasures, pauses, kills and a wiped disk. There was no race. Every refusal for range was right.
  Each acknowledged edit was in the history once, with the words of its base, from the log and from the index. The three sites gave the same texts, pages, range histories and conflicts.
- With lanes forced on for every job, in runs of two edits, the history's tests (under the race detector) and `TestHistoryUnderFaults` give the same answers. Only the test of a job's length fails, as it must.
- `verify` with two nodes a site, 3,000 edits/s, batches, pastes and faults: every promise held, time limits aside.

## Open

- Six nodes under the race detector, starved on those cores, did not settle within three minutes of a pause, a kill and a drain. Shards kept changing hosts, and one node set four shards aside, though no disk had been lost.
  The run was stopped before it could be judged, and was neither traced nor compared with c50ab937. Another, at 5,000 edits/s, was stopped because its load fell two minutes behind.
- By reading only: a text that is lent just as its image is made again from the history is not unloaded, though its cold versions lie in the old image. That needs a remake to be put off for longer than a failure lasts.
