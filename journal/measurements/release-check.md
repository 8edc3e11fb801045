# The check of release 0.1

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

An independent check of **cc26f7a**, the final code, by someone who had read the documents and [the checker](../decisions/independent-check.md) but not the implementation.
[The promises](../../docs/promises.md) were listed afresh first. [The checks before this one](#the-check-before) are at the end.

**Promises 1 to 5 held: nothing was lost, charged twice or overspent, and no read or other answer was wrong**, in 5,654 faults and 48,770,771 acknowledged edits on one machine, and on separate machines.

- **Three soaks of an hour**, with new seeds and security on: 2,049 faults and 14,061,593 edits. 9 of their 40 rounds missed a time limit. Groups of three had 54 minutes, in two runs.
- **Promise 6 is still not always kept**: 43 of 144 rounds missed a time limit, leaving out one crowded machine. With one node a site at Peak or less, only starts were late, by up to 0.9 s.
  In node groups, starts took up to 8.3 s and answers 6.1 s. That is far more than in the check before, [mostly, it seems, from slower machines](#findings).
- **No hold was refused, and no handover stopped two healthy sites**, under rules that are stricter than before (findings 17 and 18).
- **On separate machines** it came through power loss, a destroyed site, packet loss, splits inside a site and clocks a day apart. A build without syncs was caught. From 5% loss a site was stale at times.

## On one machine

Built with `CGO_ENABLED=0 go build -tags faults`. Each run had a virtual machine of eight cores for the nodes, the load and the judge.
The load is Peak unless a rate is given. *Late* counts reads and requests, so one stale second is hundreds.
S is `--secure`, M is `--mixed-connections`, T is `--tools`, G is `--docs 40 --faults usual,drain`, and D is `--docs 40 --size 1000000`.

| `quillmesh verify` | load | faults | edits acknowledged | wrong | late | steal |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 583920147` S M T | 10 × 6 min | 726 | 5,482,808 | 0 | 3, in round 10 | 1.3% |
| `--seed 916473025 --pasters 3 --clashes 8 --rate 1000 --watchers 9` S M T | 20 × 3 min | 756 | 2,767,197 | 0 | 2, in rounds 6, 17 | 0.9% |
| `--seed 274058319 --nodes 2 --clashes 2` S M G | 10 × 6 min | 567 | 5,811,588 | 0 | 412, in rounds 3, 6, 7, 8, 9, 10 | 0.4% |
| `--seed 358146920 --nodes 3` S M G | 7 × 6 min of 8 | 375 | 4,138,135 | 0 | 2,332, in rounds 1, 4, 5, 6, 7 | 4.3% |
| `--seed 760319684 --nodes 3` S M T G † | 2 × 6 min | 155 | 1,185,791 | 0 | 0 | 0.2% |
| `--seed 649208573 --nodes 3` S M T G † | 2 × 6 min of 10 | 99 | 1,213,370 | 0 | 5,670, in rounds 1, 2 | 19.4% |

† On 24 cores of a larger machine. For seed 649208573 that was crowded, with up to 45% steal (finding 33), and we stopped it in its third round, unjudged. Seed 358146920 was stopped in its last, when our machine time ran out.
The second and third soaks were begun twice: other work was still on their machines, so they were stopped after 100 s, before any verdict.

**The seeds of the earlier findings**, up to their rounds. A seed fixes each storm, but not when it begins.

| `quillmesh verify` | finding | load | faults | edits acknowledged | wrong | late | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--seed 564804931 --rate 10000 --clashes 2` M | 17, 21 | 12 × 30 s | 80 | 3,046,049 | 0 | 1, in round 5 | 0.0% |
| `--seed 471445578 --nodes 2 --clashes 2` S M G | 17, 20, 21 | 8 × 6 min | 458 | 4,709,737 | 0 | 31, in rounds 1, 2, 4, 5, 6, 7, 8 | 0.6% |
| `--seed 615093742 --nodes 3` S M T G † | 18 | 1 × 6 min | 73 | 581,506 | 0 | 0 | 0.5% |
| `--seed 615093742 --nodes 3` S M T G | 18 | 1 × 6 min | 67 | 566,603 | 0 | 1, in round 1 | 0.0% |
| `--seed 792641308` S M T | 19 | 9 × 6 min | 639 | 5,046,428 | 0 | 1, in round 9 | 3.7% |
| `--seed 347120985 --nodes 2 --clashes 2` S M G | 20 | 9 × 6 min | 541 | 5,356,400 | 0 | 9, in rounds 1, 2, 4, 5, 6, 8, 9 | 1.5% |
| `--seed 982211951 --nodes 2 --clashes 2` S M G | 21, 22 | 20 × 3 min | 581 | 5,954,564 | 0 | 7, in rounds 5, 8, 16, 18, 19, 20 | 0.3% |
| `--seed 224858599 --nodes 3` S G | 21 | 1 × 3 min | 30 | 306,075 | 0 | 9, in round 1 | 0.2% |
| `--seed 806451923 --nodes 3` S G | 21 | 4 × 3 min | 103 | 1,172,742 | 0 | 1,157, in rounds 1, 2 | 0.2% |

**Handovers, splits and a dry pool**, each on four cores. Seed 408817236 is that of finding 34.

| `quillmesh verify` | load | faults | edits acknowledged | wrong | late | steal |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 138641597 --nodes 2 --rate 500 --faults handover` S M D | 5 × 2 min | 50 | 248,701 | 0 | 0 | 1.0% |
| `--seed 927530486 --nodes 2 --rate 500 --clashes 8 --faults handover` S M D | 5 × 2 min | 49 | 253,781 | 0 | 1, in round 2 | 1.5% |
| `--seed 705318264 --nodes 3 --rate 400 --faults handover` S M D | 5 × 2 min | 50 | 206,999 | 0 | 0 | 0.0% |
| `--seed 408817236 --nodes 2 --docs 40 --rate 400 --size 500000 --faults handover`  | 5 × 2 min | 52 | 206,320 | 0 | 1, in round 1 | 0.1% |
| `--seed 249752608 --nodes 2 --rate 500 --clashes 8 --faults drain,split-site` S M T D | 5 × 2 min | 78 | 249,963 | 0 | 0 | 0.1% |
| `--seed 816429375 --pool-limit 300000 --rate 1000` S M | 5 × 2 min | 125 | 266,014 | 0 | 1, in round 1 | 0.1% |

## On separate machines

Two nodes a site, each on four cores, with security on, round trips of 80, 160 and 240 ms, and a recorder that no fault touched. Packets were up to 60,000 bytes.
Power loss drops every write that was not synced.

    quillmesh init firm --pool-limit 2000000 --pool-period 10s --node varnholm/v1=V1:7501,https://V1:7401 --node ...
    quillmesh serve --cluster firm/nodes/varnholm/v1/cluster.toml --node v1 --data DIR
    export QUILLMESH_CREDENTIAL=$(quillmesh credential verify --keys firm --role administrator --docs '*' --rate 1000000 --connections 100000)
    quillmesh verify record out --seed 731640582 --duration 280s --pool-period 10s --patience 3m --ca firm/ca.pem --docs 40 --mixed-connections --tools \
        --pasters 3 --clashes 2 --node varnholm/v1=https://V1:7401 --node ...
    quillmesh verify judge out

| seed | faults | edits acknowledged | wrong |
| --- | --- | --- | --- |
| 731640582, `--pasters 3 --clashes 2` | Power lost at each site, at one node, at two sites overlapping, and at all three three times, once with one cut off | 416,210 | 0 |
| 842751693 | Each site cut off for 7 s, each link cut, two one-way cuts, all apart, and two sites split in turn for 12 s. Packet loss: 1% on every link, 5% with reordering and duplicates, 25% of what one site sends. One site's clocks a day ahead and another's a day behind, and meanwhile the third cut off and then power lost at all three | 676,870 | 0 |
| 164973815, `--rate 1000 --pasters 1` | kestrel-bay's machines destroyed. After 5¾ minutes, power lost at one survivor and then at both. New machines after 6½. Then power lost at varnholm | 458,171 | 0 |
| 953862704, `-tags nosync` | `sync`, and 3 s later power lost at all three | 74,486 | **39,944**, with 4,681 of `lost-edit`, as it should be |

The judge skips time limits here, so we read them from the record and by polling `/readyz`. Every node was ready within 2.6 s of the other sites being up, and the replaced site in 2.3 s.
When kestrel-bay was destroyed, the other two were never stale and never a second without an answer to an edit, until one of them lost power. Nobody was stale in a split, or at 1% loss. For more loss, see finding 32.

## Findings

All are of cc26f7a, all are *late*, and **all are open**. The numbers go on from the check before.

| | finding | seed and round |
| --- | --- | --- |
| 26 | After all nodes were killed or stopped at once, they were ready in 3.1 to 3.5 s with one node a site, and in up to 5.7 s in groups. **It grows as a run goes on.** Where we looked, one shard was a second behind the rest. The machine was mostly under 10% idle, but three times about 20%. | 583920147, 10; 916473025, 6 and 17; 792641308, 9; 816429375, 1; 274058319, 8; 347120985, 1, 4 and 5; 471445578, 2, 7 and 8; 982211951, 5; 358146920, 5 |
| 27 | Other starts, on a good, empty, old or damaged disk or during a drain, took up to 3.9 s with one node a site, 5.8 s in groups of two and 8.3 s in groups of three. These too grow with a run. The machine was under 10% idle, and for the first and last figures had up to 23% steal. | 583920147, 10; 274058319, 3, 6 and 8; 471445578, 5 to 8; 982211951, 8, 16 and 18 to 20; 358146920, 5 to 7 |
| 28 | In node groups, a site was stale until 3.1 s after its links stopped flapping, and one until 3.3 s after a double fault. One answered 503 for a shard for 3.8 s, from 3 s after its node's pause. Healthy sites were stale by up to 1.2 s, on a machine that was 1 to 5% idle. | 471445578, 1; 274058319, 6 and 7; 358146920, 6 |
| 29 | A small document got 503 at one site for about a second or less, as is [documented](../../docs/node-groups.md#when-shards-move) when its shard changes nodes. It was then sent nothing that the pool could pay for, so it went 3 s without an acknowledgement. The rule cannot tell this from a stall, and we left it so. | 471445578, 4 and 6; 982211951, 19; 927530486, 2; 408817236, 1 |
| 30 | In node groups, a healthy site's pool was stale, in about a dozen answers: three while it was draining, and the others in a round's first seconds, as the load began. | 347120985, 2, 6, 8 and 9; 274058319, 8 to 10; 358146920, 6 |
| 31 | In node groups, answers took up to 6.1 s, on a machine that was at most 6% idle; where we looked, as sites came back from overlapping faults. Nearly all were with nine nodes on eight cores; on 24 there were none. Four streams were silent for up to 3.5 s, as the load began or ended. | 358146920, 1 and 4 to 7; 806451923, 1 and 2; 224858599, 1; 615093742, 1; 274058319, 3 and 6 to 10; 347120985, 6; 471445578, 8; 564804931, 5 |
| 32 | At 5% packet loss on every link, 6 reads at northmoor were stale, by up to 1.2 s. At 25% of what it sends, to clients too, it was stale for most of the time, by up to 2.9 s, and 128 answers took over 5 s. | 842751693 |
| 33 | With up to 45% steal: thousands of stale reads, starts of up to 6.1 s, and answers of up to 5.6 s. | 649208573, 1 and 2 |

**Is it the code or the machines?** On the same seeds these machines were about 20% idle where those of the check before were 40%. So we ran a8b4760 too, on seed 806451923 and the machine that had just run cc26f7a.
It had been clean there before; now its first two rounds had 252 late, with 19% idle, against 1,157 and 16%. That points mostly to the machines. It is one run each, and neither it nor
[a comparison of starts](../decisions/late-returns.md#was-it-a-step-back) rules out a step back.

Idle and steal are the worst 2 s within 4 s of a finding. Where a rule was broken many times, "up to" is of the report's examples.
Of most late rounds we kept the report, the faults and the nodes' logs, but not the record.

### What became of findings 16 to 25

| | kind | finding, of a8b4760 | now |
| --- | --- | --- | --- |
| 16 | late | A start of 3.3 s, with very large edits and clashes. | [Two causes mended](../decisions/late-returns.md) (80ada64, dbfff12). Its seed was not run again; **slow starts are still seen** (26, 27) |
| 17 | **wrong** | With the pool dry, an edit twice got 429 although its hold covered it. | [Fixed](../decisions/pool-holds-and-limit.md) in 2ddc538. Not seen on either seed or any other, though the rule now applies during faults too |
| 18 | late | A site failed during another's handover, and the two healthy ones stalled for 6.5 s. | [Fixed](../decisions/handover.md) in 630180e. `--faults handover` shows it on a8b4760 within a minute, and did not on the final code. Its seed is clean on the same 24 cores |
| 19 | late | A site was still stale just over 3 s after its slow links healed. | Mended in 94ef9a3 and 567af86. Not seen on its seed, or with one node a site; but see 28 |
| 20 | late | In node groups, a healthy site's pool was stale. | One cause mended in 9a3b42e. **Still seen** (30) |
| 21 | late | Stale sites, slow answers and slow starts, when the rig's own links ran late. | That rig is gone. **Slow answers and starts are still seen** with nine nodes on eight cores (27, 31) |
| 22 | late | A healthy site was stale by just over 1 s, during or after a fault at another. | Not seen on its seed; **seen on two others** (28) |
| 23 | late | Slow starts and stale reads, with up to 40% steal. | **The same** under such steal (33) |
| 24 | late | Stale at times at 5% packet loss, and mostly at 25%. | **Still seen**, by less (32) |
| 25 | late | A site was stale by up to 3.5 s while its two nodes could not reach each other. | Fixed in 7263c5a, 2c464d3 and e61f8db. No read was stale in two such splits on separate machines |

### Before the code was frozen

We ran the code as it was being mended: 28 runs on one machine (70 rounds, 1,253 faults, 4,138,984 edits acknowledged), and one on separate machines (seed 604718293, 245,394 edits, none wrong).

| | kind | finding | afterwards |
| --- | --- | --- | --- |
| 34 | **wrong** | Two contents under one ID were both kept, with no fault but a drain, on a crowded machine (seed 408817236, just after 630180e). | Fixed in 9888991 and ccea7b7, with a scenario. The seed has nothing wrong on the final code |
| 35 | **wrong** | A node that was paused for 4.3 s between a request's head and its body blamed the client, with 400 (73cc494, seed 729104653, round 3). | Fixed in 2e40c29: it is 503 |

Seven runs at load averages of 55 to 200 were late, by up to 36,269; that says little. On quiet machines four rounds were late. Three were like findings 26 and 29. In the fourth, with 8 clashes a second,
a site was paused at the instant of another's handover, and the third was stale by up to 1.3 s (a0ad6d1, seed 330495867, round 2); **nothing was changed for that**. One round is void: we deleted the program under it, and its node could not start (seed 395017482).

## What the checker gained

Old seeds draw the same faults. No rule excuses more than it did, and each change catches a planted bug.

- **`--faults handover`** drains a node, watches its neighbour for a change of owner, and takes another site away within 1.2 s of that.
- **A drain excuses nobody** until its node is restarted. Before, it excused its own site, and with one other fault all three. **Nor does a split inside a site**, if it is the only fault.
- **A hold covers its edit during faults too**, and on retries. Only a wrong clock excuses a 429. This half of the rule had no planted bug before.

We read two changed tests, 2e40c29 and a4b67d2. Both are as strict as before.

## The check before

There were two. Their tables are in this file as of b141565 and a2d6e0b. In neither was anything lost, charged twice or overspent, or any text wrong.
**The second**, of a8b4760, had four soaks of an hour (2,826 faults, 20,481,375 edits) and runs on separate machines. It left findings 16 to 25, and moved the rig's links into a process of their own (9f1288c), because they had run up to 0.9 s late.
**The first** had five such soaks, of 051e6ba.

| | kind | finding | what became of it |
| --- | --- | --- | --- |
| 1 | **wrong** | Edits that waited at a paused site were acknowledged with no `tokens` and the wrong `day`. | fixed in 2c68f83 |
| 2 | **wrong** | A stale answer about the pool had `spent` plus `held` over the limit. No ledger was over. | [fixed](../decisions/pool-holds-and-limit.md#a-sum-of-shards-seen-at-different-moments) in 6925ac7 |
| 3, 6 | late | In node groups, slow returns from a pause, and starts of up to 5.2 s. | [traced](../decisions/node-recovery-traced.md) to the rig's late links; but see 26 and 27 |
| 4 | late | One small document was stale by 3.4 s while another site had a slow disk. | fixed in f83be41 |
| 5, 8, 15 | late | Stale sites and pools: in node groups, and under packet loss. | partly mended, and went on as 22, 24 and 20 |
| 7 | late | On separate machines, with very large edits, starts of 3.1 to 3.9 s. | [made faster](../decisions/large-starts.md); now at most 2.6 s there |
| 9 | late | Starts of up to 7.5 s after eight minutes of about one very large edit a second. | [a stated limit](../../docs/limits.md); not run again |
| 10 | late | At 10,000 edits/s, sites were stale by a second or two. | five times the stated load; not seen under the mended rig |
| 11 | late | The judge did not excuse a listed double fault. | the rule was wrong, and was replaced |
| 12 | crash | After every disk had gone back a few seconds, a node panicked over an old version. | fixed in 16e02d3: [such versions get 410](../decisions/branches.md) |
| 13 | **wrong** | Two versions raced for one name while a site was cut off and another lost its disk. One got 200, and the name then gave the other. | **The promise was narrowed**: names share the contract's exception for edit IDs, and the other text is kept in `rivals` (170631a). The rule that followed (af98df1) is not as strict as the one before |
| 14 | **wrong** | After that change, a version that got 409 was kept as a rival. | fixed in b908239 |

The first check also found one changed test **not as strict in one case**: a9d73e1, the bench's window when a cut is healed from outside, leaves out the earlier waits of a return that takes over 3 s.
