# The check of release 0.1

An independent check of **a8b4760**, by someone who had read the documents and [the checker](independent-check.md) but not the implementation.
[The promises](../docs/promises.md) were listed afresh first. The final code, **e527760**, differs by one condition, which answers part of finding 17. **It had only [short runs](#the-final-code), and none on separate machines.** [The check before this one](#the-check-before) is at the end.

**Nothing was lost, charged twice or overspent, and no read was wrong. Two answers were wrong:** each refused an edit for want of tokens, although its hold covered it (finding 17). e527760 is meant to mend one of the two.

- **Four soaks of an hour**, with new seeds and security on: 2,826 faults and 20,481,375 acknowledged edits, with nothing wrong. 3 of their 50 rounds missed a time limit.
- **Promise 6 is still not always kept.** At worst, two healthy sites of node groups acknowledged nothing on some shards for 6.5 s (finding 18).
- **The seeds that were late before** were late in 3 of 59 rounds under the mended rig, and in 17 of 57 under the old one. The old rig explains most of those, not all (finding 22).
- **On separate machines** it came through power loss, a destroyed site, packet loss and clocks a day apart, and a build without syncs was caught. From 5% loss a site was stale at times.
- **One promise was narrowed** after a finding, shortly before the code was frozen (finding 13).

## On one machine

Built with `CGO_ENABLED=0 go build -tags faults`. Each run had a virtual machine of eight cores for the nodes, the load and the judge; † had 24 cores of a larger one.
The load is Peak unless a rate is given. *Late* counts reads and requests, so one stale second is hundreds.
S is `--secure`, M is `--mixed-connections`, T is `--tools`, and G is `--docs 40 --faults usual,drain`.

| `quillmesh verify` | load | faults | edits acknowledged | wrong | late | steal |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 792641308` S M T | 10 × 6 min | 757 | 5,669,807 | 0 | 57, in round 9 | 0.3% |
| `--seed 128475903 --pasters 3 --clashes 8 --rate 1000 --watchers 9` S M T | 20 × 3 min | 761 | 2,807,104 | 0 | 0 | 0.6% |
| `--seed 347120985 --nodes 2 --clashes 2` S M G | 10 × 6 min | 649 | 5,973,249 | 0 | 1, in round 9 | 0.6% |
| `--seed 615093742 --nodes 3` S M T G † | 10 × 6 min | 659 | 6,031,215 | 0 | 483, in round 1 | 0.0% |

**The seeds that were late before** were run again, up to their last late round. The rig had [a fault of its own](#what-the-checker-gained), so each was run both ways, as far as time allowed:
with the links in the load's process, as before (`git revert 9f1288c`, and `--binary` for the nodes), and with them apart. Both had the present rules. A seed fixes each storm, but not when it begins.

| `quillmesh verify` | late before | links | load | faults | edits acknowledged | wrong | late | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--seed 184699971` S M | 588 | with the load | 2 × 6 min | 174 | 1,106,148 | 0 | 0 | 0.0% |
| | | apart | 2 × 6 min | 173 | 1,113,827 | 0 | 0 | 0.1% |
| `--seed 982211951 --nodes 2 --clashes 2` S M G | 75 | with the load | 20 × 3 min | 602 | 5,970,372 | 0 | 401, in rounds 10, 14, 16, 20 | 0.4% |
| | | apart | 15 × 3 min of 20 | 455 | 4,464,567 | 0 | 3, in round 13 | 0.3% |
| `--seed 471445578 --nodes 2 --clashes 2` S M G | 1,574 | with the load | 8 × 6 min | 469 | 4,688,948 | **1** | 2,180, in rounds 2, 5, 6, 7, 8 | 9.4% |
| | | apart | 8 × 6 min | 486 | 4,726,653 | 0 | 5, in rounds 5, 8 | 0.1% |
| `--seed 513946270 --nodes 2 --clashes 2` S M G | 10 | with the load | 1 × 2 min | 20 | 194,717 | 0 | 0 | 37.5% |
| | | apart | 1 × 2 min | 20 | 206,104 | 0 | 0 | 0.1% |
| `--seed 730215946 --nodes 3 --rate 1000` S M G | 3, on 20 cores | with the load | 5 × 6 min | 302 | 1,490,743 | 0 | 0 | 1.7% |
| | | apart | 5 × 6 min | 308 | 1,487,737 | 0 | 0 | 0.2% |
| `--seed 224858599 --nodes 3` S G | 2,159 | with the load | 1 × 3 min | 30 | 293,677 | 0 | 3,459, in round 1 | 20.8% |
| | | apart | 1 × 3 min | 31 | 306,092 | 0 | 0 | 0.0% |
| `--seed 806451923 --nodes 3` S G | 540 | with the load | 7 × 3 min | 208 | 2,050,735 | 0 | 11,942, in rounds 1, 2, 4 | 1.3% |
| | | apart | 7 × 3 min | 211 | 2,057,259 | 0 | 0 | 0.2% |
| | | apart | 7 × 3 min | 211 | 2,084,928 | 0 | 0 | 0.0% |
| `--seed 564804931 --rate 10000 --clashes 2` M | 32,789 | with the load | 13 × 30 s | 86 | 3,335,421 | 0 | 31,101, in rounds 3, 10, 11, 12 | 0.2% |
| | | apart | 13 × 30 s | 93 | 3,175,713 | **1** | 0 | 0.1% |

## On separate machines

Two nodes a site, each on four cores, with security on, round trips of 80, 160 and 240 ms, and a recorder that no fault touched. Packets were up to 60,000 bytes.
Power loss drops every write that was not synced.

    quillmesh init firm --pool-limit 2000000 --pool-period 10s --node varnholm/v1=V1:7501,https://V1:7401 --node ...
    quillmesh serve --cluster firm/nodes/varnholm/v1/cluster.toml --node v1 --data DIR
    export QUILLMESH_CREDENTIAL=$(quillmesh credential verify --keys firm --role administrator --docs '*' --rate 1000000 --connections 100000)
    quillmesh verify record out --seed 458207316 --duration 280s --pool-period 10s --patience 3m --ca firm/ca.pem --docs 40 --mixed-connections --tools \
        --pasters 3 --clashes 2 --node varnholm/v1=https://V1:7401 --node ...
    quillmesh verify judge out

| seed | faults | edits acknowledged | wrong |
| --- | --- | --- | --- |
| 458207316, `--pasters 3 --clashes 2` | Power lost at each site, at one node, at two sites overlapping, and at all three three times, once with one cut off | 448,646 | 0 |
| 873015624 | Each site cut off for 7 s, each link cut, two one-way cuts, all apart, a site split. Packet loss: 1% on every link, 5% with reordering and duplicates, 25% of what one site sends. One site's clocks a day ahead and another's a day behind, and meanwhile the third cut off and then power lost at all three | 692,696 | 0 |
| 502948176, `--rate 1000 --pasters 1` | kestrel-bay's machines destroyed. After five minutes, power lost at one survivor and then at both. New machines after nine. Power lost at varnholm, as the load ended | 539,877 | 0 |
| 936184250, `-tags nosync` | `sync`, and 3 s later power lost at all three | 74,916 | **47,499**, with 4,981 of `lost-edit`, as it should be |

The judge skips time limits here, so we read them from the record and by polling `/readyz`. Every node was ready within 2.4 s of the other sites being up, and the replaced site in 1.9 s.
When kestrel-bay was destroyed, the other two were never stale and never a second without an answer to an edit, until one of them lost power. At 1% loss nobody was stale. For the rest, see findings 24 and 25.

## The final code

e527760 was made after the runs above, and there was time only for these, each on eight cores. Finding 17 showed twice in some 60 million edits, so runs this short cannot show that it is mended.

| `quillmesh verify` | load | faults | edits acknowledged | wrong | late |
| --- | --- | --- | --- | --- | --- |
| `--seed 940172583 --pasters 3 --clashes 8 --rate 1000` S M T | 2 × 90 s | 49 | 146,385 | 0 | 0 |
| `--seed 719253846` S M T | 2 × 90 s | 37 | 273,447 | 0 | 0 |
| `--seed 364907215 --nodes 2 --clashes 2` S M G | 2 × 90 s | 37 | 308,974 | 0 | 0 |
| `--seed 627384019 --nodes 3` S M G | 2 × 90 s | 37 | 307,508 | 0 | 0 |
| `--seed 185630472 --nodes 2` S M T G | 2 × 90 s | 31 | 297,180 | 0 | 0 |
| `--seed 253816790 --pool-limit 1000000` S M | 2 × 90 s | 51 | 194,202 | 0 | 0 |
| `--seed 564804931 --rate 10000 --clashes 2` M | 5 × 30 s | 38 | 1,316,525 | 0 | 0 |

## Findings

All are of a8b4760, and **all are open** but for half of 17. The numbers go on from the check before. Findings 21 and 23 were seen only under the old rig.

| | kind | finding | seed and round |
| --- | --- | --- | --- |
| 17 | **wrong** | Twice, with the pool dry, the limit just lowered and no fault in force, an edit got 429 although its hold covered it. Both went to another site than the hold's. One, at Peak, was sent 49 ms after the hold was granted, and refused with 1.3 s of it left. The other, at 10,000 edits/s, was refused with 10 ms or more left. Nothing was applied or charged. By its author's reading the first fits the early 429 of b4caec3, which e527760 no longer gives to an edit that waits for its hold; we have not shown that from outside. The second is not traced. | 471445578, 8 (old rig); 564804931, 7 |
| 18 | late | kestrel-bay was handing 15 shards back to a restarted node at the instant that a disk filled at northmoor. varnholm and kestrel-bay, both healthy, were stale and acknowledged nothing on such shards until that node was back, 6.5 s later. The machine was half idle. It is [a stated limit](../docs/architecture.md#limits), but promise 6 makes no such exception. | 615093742, 1 |
| 19 | late | With one node a site, northmoor was dropped while its links were slowed by 1.5 s, and was still stale just over 3 s after they healed. The machine was half idle. | 792641308, 9 |
| 20 | late | In node groups, a healthy site's pool was stale, in six answers. No text was. | 347120985, 9; 471445578, 5 and 8 |
| 21 | late | Sites were still stale when the 3 s after a fault had passed, some answers took over 5 s, and starts took up to 3.8 s. The links ran 0.1 to 0.9 s late in each of these rounds, and the machine was 1 to 10% idle. **The first three seeds had more late than in the check before**, the first by far; we have not found out why. The machines were different, and one had much steal. | 806451923, 1, 2 and 4; 224858599, 1; 471445578, 2, 5 and 7; 982211951, 14; 564804931, 3 and 10 to 12 |
| 22 | late | A healthy site was stale for a moment, by just over 1 s, during or just after a fault at another. The links were on time, and there was no steal. | 982211951, 10, 16 and 20 (old rig) and 13 |
| 23 | late | With up to 40% steal: starts of 3.1 and 4.5 s, reads stale by up to 1.2 s, and one small document with no acknowledgement at a site for 3 s while shards returned to a drained node. | 471445578, 6 and 8 |
| 24 | late | At 5% packet loss on every link, 23 reads at northmoor were stale, by up to 1.1 s. At 25% of what it sends, it was stale for most of the time, by up to 4.2 s, and one answer took over 5 s. | 873015624 |
| 25 | late | While varnholm's two nodes could not reach each other, and for 3 to 4 s after, 76 reads there were stale, by up to 3.5 s. | 873015624 |

Idle and steal are the worst 2 s within 4 s of a finding.

### Before the code was frozen

Shorter runs of the checker's new parts (49 rounds, 1,176 faults, 8,685,463 edits acknowledged, on six commits) found these.

| | kind | finding | afterwards |
| --- | --- | --- | --- |
| 13 | **wrong** | Two versions raced for one name while a site was cut off and another lost its disk. One got 200, and the name then gave the other (5d48df4, seed 905517342, round 7). A direct test had both acknowledged in 10 of 480 races. | **The promise was narrowed.** Nobody left can tell which was acknowledged, so names now share the contract's exception for edit IDs, and the other text is kept in `rivals` (170631a). The rule that followed (af98df1) excuses this very case: it is not as strict as the one before |
| 14 | **wrong** | After that change, a version that got 409 was kept as a rival (af98df1, the same seed, round 2). One site down was enough. | fixed in b908239; 120 such races were then all answered 200 |
| 15 | late | A healthy site's pool was stale for a moment whenever a shard moved between its nodes (seeds 830561294, 207746193). | fixed in fa8204d; the first seed is clean, but see 20 |
| 16 | late | A start of 3.3 s, with very large edits in the load (b908239, seed 905517342, round 2). | nothing was changed for it |

## What the checker gained

Old seeds draw the same faults. Each new rule catches a planted bug, and so now does `stranded`. Someone else read each rule that was replaced, and the change to the rig.

- **`--tools`**: searches are judged as reads and replacements by quotation as edits; named versions and the list of documents have rules of their own.
- **The pool's answers** are held to the limit that they give, and a healthy site's may not be stale (`stale-pool`). A node now says "stale" rather than show a sum over the limit, which could have hidden one.
- **Histories that were given up**: `go test ./internal/conformance -run GaveUp` overrides a site, or restores every disk, while clients go on using their old versions. All three cases failed before 16e02d3.
- **A retired site** (8dbe7dd, narrowed by its second reader in fb933cf) is excused while another is lost, as the design says. This excuses more than before, and only that.
- **The links have a process of their own** (9f1288c). They had shared the load's, and when that dialled thousands of connections at once they ran up to 0.9 s late for seconds on end,
  far beyond the 120 ms for which time limits are promised. Load, faults, rules and limits are the same. A late link is still noted beside a finding, and excuses nothing.

## The check before

It ran on fbef5da, 051e6ba, a82284e and f054365, with five soaks of an hour on 051e6ba; its tables are in this file as of a2d6e0b. Nothing was lost, charged twice or overspent, and no text was wrong.

| | kind | finding | what became of it |
| --- | --- | --- | --- |
| 1 | **wrong** | Edits that waited at a paused site were acknowledged with no `tokens` and the wrong `day`. | fixed in 2c68f83; not seen since |
| 2 | **wrong** | A stale answer about the pool had `spent` plus `held` over the limit. No ledger was over. | f054365 was too little; [fixed](pool-holds-and-limit.md#a-sum-of-shards-seen-at-different-moments) in 6925ac7. Both seeds are clean, under a stricter rule |
| 3 | late | In node groups, a site back from a pause was stale for 3.3 to 5 s more while another was in trouble. | [traced](node-recovery-traced.md) to the rig's late links; gone with them, and still there under the old rig (21) |
| 4 | late | One small document was stale by 3.4 s while another site had a slow disk. | fixed in f83be41; its seed is clean under both rigs |
| 5 | late | In node groups, a healthy site was stale by 1.0 to 1.5 s during or just after a fault at another. | several causes mended; **still seen** (22) |
| 6 | late | In node groups, starts of 3.1 to 5.2 s. | not seen under the mended rig; **still seen** under the old one (21) |
| 7 | late | On separate machines, with very large edits, starts of 3.1 to 3.9 s. | [made faster](large-starts.md); now at most 2.4 s there, but see 16 |
| 8 | late | northmoor was stale now and then at 1% packet loss, and throughout at 5%. | [links are braided](links-loss.md): none at 1%, moments at 5% (24) |
| 9 | late | Starts of up to 7.5 s after eight minutes of about one very large edit a second. | [a stated limit](../docs/architecture.md#limits); not run again |
| 10 | late | At 10,000 edits/s, on a machine with 1 to 4% idle, sites were stale by a second or two. | five times the stated load; see seed 564804931 above |
| 11 | late | The judge did not excuse a listed double fault. | the rule was wrong, and is replaced |
| 12 | crash | After every disk had gone back a few seconds, a node panicked over an old version. | fixed in 16e02d3: [such versions get 410](branches.md). In the run without syncs no node crashed, and no version named two texts |

It also read four changed tests. c59f47c, fbef5da and 5298b88 were as strict or stricter. a9d73e1, the bench's window when a cut is healed from outside, was **not as strict in one case**: if a return takes over 3 s, waits in its earlier part are left out.
