# The figures of 0.5

Status: the real contract holds at Peak, and an overloaded node keeps more. An edit is 9 to 16% cheaper, where half was the aim, and its median wait under heavy load is about 6 ms longer.
**All three returns of a paused site [failed a check](#a-site-returns), and we have not traced why.** So did one run of 51d006aa, [at 70,000 edits/s](#the-first-sitting). No run was dropped.

## Method

Each sitting had a fresh virtual machine of 32 AMD EPYC cores, for the nodes, the standard links and the load. Security was on, and every answer was checked. The builds took turns, the older first, three times, both under the newer build's load (`--binary`).
Figures are of runs 1, 2 and 3. Times are the worst site's in ms, and an edit's are above the floor. Cores are the busiest node's. "Met" means that every run met the target.

**Starved** is the seconds for which the machine's cores waited for the host's, summed over the cores and over a run's loads.

| sitting | the new build | a run's length, s | starved: 51d006aa | starved: the new build |
| --- | --- | --- | --- | --- |
| 1. A first try at the ceiling and overload | 12f8b5cf | 81-97 | 13; 5; 1 | 3; 1; 1 |
| 2. The real contract | 7063c8e8 | 375 | not played | **327**; 34; **327** |
| 3. Heavy load, the ceiling and overload | 7063c8e8 | 145-151 | 3; 2; 9 | 3; **37**; 5 |
| 4. Many documents again, and returns | 548a60bf | 64-68; 382-426 with returns | 3; 2; 2 | **85**; 4; 5 |

**7063c8e8 lacks [the feeds' rounds](../decisions/rounds.md),** which 548a60bf has again. Later commits were not measured. Twelve machines were not measured here: see [a lost machine](a-lost-machine.md).

## Targets

| | target | 51d006aa | the new build | |
| --- | --- | --- | --- | --- |
| The contract at Peak: refusals | none | collapses | none | met |
| its cores, over plain text's | 1.5 | | 1.39; 1.39; 1.37 | met |
| its p99, over plain text's | 1.5 | | 1.95; 2.27; 2.10 | **missed** |
| its slowest read's p99 | 1,000 | | 503; 507; 493 | met |
| With a reformatting each minute: refusals | none | | none | met |
| the other writers' longest wait | 1,000 | | 576; 709; 622 | met |
| cores, over plain text's | 1.5 | | 1.72; 1.70; 1.66 | **missed** |
| p99, over plain text's | 1.5 | | 6.0; 6.8; 6.0 | **missed** |
| the slowest read's p99 | 1,000 | | 930; 947; 1,194 | **missed** |
| Ten times Peak: every route answers after | 5,000 | | 5,778; 3,320; 5,039 | **missed** |
| One node a site at 25,000 edits/s: p99 | 25 | 107; 48; 40 | 115; 96; 109 | **missed** |
| its cores | 3 | 6.10; 6.07; 5.91 | 5.54; 5.51; 5.52 | **missed** |
| A killed or wiped site's first edit and fresh read | 3,000 | not played | 1,186 to 1,700 | met |
| A cut-off site's first edit | 3,000 | not played | 2,069; 2,168; 2,451 | met |
| its first fresh read | 3,000 | not played | 2,870; 2,882; 3,174 | **missed** |
| A paused site's first edit and fresh read | 3,000 | not played | 2,546 to 3,564 | **missed** |
| The first watch, however the site was away | 3,000 | not played | 2,898 to 9,890 | **missed** |
| Five times the ceiling, with retries: % kept | 90 | 69; 79; 83 | 85; 93; 91 | **missed** |
| One document's ceiling, edits/s | no worse | 42,422; 43,778; 41,326 | 43,538; 41,505; 42,907 | met: the ranges overlap |

The contract's targets are for ten minutes, and these runs had five. Whether it keeps its ceiling at ten times Peak is not shown, since no lower rate was tried.

## Peak on the real contract

The first three ran side by side under `taskset`, on 10, 10 and 12 cores. The fourth followed alone. 51d006aa was not played, since it [collapses under this mix](../bugs/0.5/LIMITS-1-to-3.md).

    quillmesh-lab bench peak --secure --duration 5m    # and with --plain, and with --reformat 1m
    quillmesh-lab bench peak --secure --rate 20000 --duration 30s

| | plain | the contract | reformatted | ten times Peak |
| --- | --- | --- | --- | --- |
| edits/s | 2,000; 1,999; 2,004 | 2,000; 2,002; 2,003 | 1,999; 2,002; 2,004 | 7,222; 7,728; 7,029 |
| p50 | 4.6; 4.1; 4.7 | 6.5; 5.6; 6.6 | 8.5; 7.2; 8.6 | |
| p99 | 14.2; 9.5; 13.6 | 27.7; 21.5; 28.6 | 85; 64; 82 | |
| longest | 63; 85; 56 | 203; 185; 246 | 576; 709; 622 | |
| edits retried | 0 | 0 | 0 | 0 |
| edits shed | 0 | 0 | 0 | 399,868; 385,036; 401,290 |
| cores | 1.14; 1.12; 1.16 | 1.58; 1.56; 1.59 | 1.96; 1.90; 1.93 | 3.98; 3.83; 3.94 |
| structure's p99 | | 82; 64; 83 | 136; 111; 146 | 1,336; 1,232; 1,167 |
| a clause's p99 | | 191; 139; 170 | 394; 294; 318 | 3,007; 2,876; 3,151 |
| To check's p99 | | 503; 507; 493 | 930; 947; 1,194 | 34,038; 33,072; 33,202 |
| the reformatting's p99 | | | 2,017; 1,951; 1,983 | |
| every route answered after | | 1,573; 1,534; 1,327 | 2,096; 1,928; 1,970 | 5,778; 3,320; 5,039 |
| the largest live heap, MB | 99; 86; 85 | 126; 125; 137 | 164; 174; 167 | 284; 284; 277 |

The quiet second run has the shortest p99s of edits, but the same ratios. At ten times Peak, To check was refused 147 to 161 times, and so waited for the load to end. [Peak on the real contract](real-contract.md) has the profile, and what stands in the way.

## 25,000 edits/s, and one document's ceiling

Each had the whole machine.

    quillmesh-lab bench firm --secure --scale 0.1 --nodes 1 --rate 25000 --duration 15s
    quillmesh-lab bench hot --secure --rate 25000 --duration 15s --warm-up 3s
    quillmesh-lab bench hot --secure --rate 50000 --batch 2ms --duration 12s --warm-up 2s

| | 51d006aa | 7063c8e8 |
| --- | --- | --- |
| many documents: p50 | 18.5; 16.4; 17.8 | 25.2; 29.3; 25.2 |
| p99 | 419; 48; 67 | 87; 135; 145 |
| longest | 609; 97; 143 | 163; 266; 246 |
| cores | 6.14; 5.98; 6.15 | 5.91; 5.79; 5.84 |
| one document: p50 | 13.6; 13.4; 15.4 | 19.8; 20.6; 19.9 |
| p99 | 81; 83; 76 | 58; 118; 52 |
| longest | 137; 154; 126 | 100; 180; 91 |
| cores | 5.28; 5.23; 5.53 | 4.35; 4.51; 4.44 |
| 50,000 offered: acknowledged a second | 42,422; 43,778; 41,326 | 43,538; 41,505; 42,907 |
| p99 | 4,376; 2,986; 6,087 | 2,408; 6,022; 3,846 |
| edits retried | 83,607; 776; 118,489 | 0; 147,222; 61,120 |
| cores | 4.81; 4.86; 4.92 | 4.38; 4.48; 4.46 |

At 25,000, both builds took all that was offered, with no retry. **With many documents the new build waits longer,** at the median in every run and at p99 in two, for 5% less CPU. With one document it saves 16%. Neither build carries 50,000 with security on.
[An edit's CPU](an-edits-cpu.md) and [the cost of the edge](../decisions/cost-of-the-edge.md) say where the rest goes.

The fourth sitting played many documents again, since the feeds' rounds had come back. The table of targets has these runs. The saving is 9%, and the waits are longer than 51d006aa's in every pair.

| | 51d006aa | 548a60bf |
| --- | --- | --- |
| p50 | 17.8; 16.8; 15.7 | 22.8; 23.5; 22.9 |
| p99 | 107; 48; 40 | 115; 96; 109 |
| longest | 182; 94; 95 | 206; 215; 232 |
| cores | 6.10; 6.07; 5.91 | 5.54; 5.51; 5.52 |

## A site returns

The four faults ran side by side on 548a60bf, each cluster with its load on eight cores. 51d006aa was left out for lack of time. The text is plain.

    quillmesh-lab bench catch-up --secure --fault cut --bandwidth 5000000 --jitter 30ms --behind 3600000 --age-tail 20s    # and pause, kill, wipe

| seconds from the mend | cut | pause | kill | wipe |
| --- | --- | --- | --- | --- |
| first edit | 2.1; 2.2; 2.5 | 3.5; 3.1; 2.5 | 1.3; 1.3; 1.3 | 1.3; 1.2; 1.3 |
| first fresh read | 2.9; 2.9; 3.2 | 3.6; 3.3; 3.2 | 1.6; 1.5; 1.6 | 1.7; 1.4; 1.5 |
| first watch | 3.2; 3.2; 4.9 | 3.6; 2.9; 5.1 | 5.6; 5.1; 5.2 | 9.9; 3.9; 4.4 |
| the whole text, through any site | 3.3; 3.2; 4.0 | 4.1; 4.1; 3.8 | 1.8; 2.3; 4.4 | 1.8; 2.4; 1.8 |
| its own copy | 40; 46; 52 | 52; 59; 50 | 53; 61; 47 | 63; 46; 46 |
| the snapshot, MB | 209; 236; 238 | 263; 292; 257 | 264; 294; 232 | 293; 235; 236 |
| the others' p99 meanwhile, ms | 63; 61; 63 | never | 62; 65; 63 | 64; 63; 65 |
| checks | passed | **failed** | passed | passed |

The own copy's time follows the snapshot's size, at the line's 5 MB/s. The short tail probably leaves more of the flood in that snapshot than a real outage would, so it does not compare with the 13.9 s of 0.4. The others' p99 includes up to 60 ms of jitter on a round trip.

**After each pause, edits were answered 410 `version_too_old`:** 13,725, 13,712 and 12,858 of them. No other check failed. We do not know whether the fault is the node's or the load's. In one more pair, on a busier machine, this build refused 13,115 edits, and **51d006aa showed no refusals** in its progress lines, though we ended it during its final checks. So take it for new: `woken-watch`. The first refused base was from before the pause, and the load had been sent it 2 ms earlier. The old build's return took about 115 s there, and this one's 55.
A lead, from reading the load only: it dates a version by when its watcher received it (`mirror.since`), and trusts a watch that speaks and does not say that it is stale (`mirror.lively`). If a node that wakes sends an old event before it says so, the load would use a base 3.6 million edits old for up to a minute.

## Overload

Each node was pinned to one core, by a script given as `--binary`, and each load had seven others. The three clusters ran side by side. The ceiling is the better of the first two rows in that run.

    quillmesh-lab bench overload --secure --watchers 3 --batch 2ms --duration 12s --warm-up 2s --rate 30000 --times 1
    # and with --rate 20000 --times 2 --retry, and --rate 20000 --times 5 --retry

| acknowledged a second | 51d006aa | 7063c8e8 |
| --- | --- | --- |
| 30,000 offered, no retries | 17,097; 20,568; 15,993 | 20,153; 18,326; 19,505 |
| 40,000, with retries | 15,345; 17,504; 16,542 | 15,075; 13,825; 19,567 |
| 100,000, with retries | 11,798; 16,211; 13,736 | 17,156; 17,047; 17,853 |
| that, as % of the ceiling | 69; 79; 83 | 85; 93; 91 |
| the light writers' edits taken then, % | 96; 100; 99 | 100; 100; 99 |

100,000 is 4.9 to 6.0 times these ceilings. **At twice the ceiling the new build kept only 75% in two runs,** and the light writers got 86 and 69% of their edits in. We did not trace that. In the first of them the load left 10,794 edits unsent for lack of connections, and the host starved the second.

## The first sitting

It measured neither thing as meant, so the third sitting took both again in another way.

**`bench hot --secure --rate 70000 --batch 2ms --duration 12s --warm-up 2s`, on 24 cores, is no ceiling.** It retries every refusal, 12 to 16 million times in a run. 51d006aa acknowledged 21,187, 30,098 and 24,793 a second, and 12f8b5cf 28,260, 29,923 and 24,685. So both keep only about 60% of their ceiling under such clients.
The first run of 51d006aa failed its check: 11,244 edits were never answered, and the first of them had last been told `overloaded`.

**The overload's ceiling read low,** as it ran beside that load, and the offers were multiples of it. So "five times" was 3.1 to 3.5 times the best rate for 51d006aa, and 3.5 to 4.6 for 12f8b5cf. The commands were as above, with five cores for each load.

| acknowledged a second | 51d006aa | 12f8b5cf |
| --- | --- | --- |
| 30,000 offered, no retries, beside `hot` | 11,205; 11,617; 14,945 | 12,921; 14,132; 18,095 |
| the same, beside the next two | 18,343; 15,441; 21,217 | 16,802; 19,588; 19,187 |
| twice the first row, with retries | 18,073; 18,166; 20,792 | 18,378; 18,236; 19,547 |
| five times the first row, with retries | 15,766; 15,898; 19,909 | 16,577; 16,419; 18,076 |
| that, as % of the run's best | 86; 88; 94 | 90; 84; 92 |
