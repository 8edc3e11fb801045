# The check of release 0.1

An independent check of the final code, by someone who had read the documents and [the checker](independent-check.md) but not the implementation.
[The promises](../docs/promises.md) were listed afresh first. The code changed three times while the check ran, so every figure names its commit:

| commit | differs from the one before by |
| --- | --- |
| fbef5da | |
| 051e6ba | a fix for lost ledger rows, which the simulator found |
| a82284e | a bound on the queue of TLS handshakes |
| f054365, the final code | a cap on `held` in a stale answer about the pool (finding 2) |

**No acknowledged edit was lost, nothing was charged twice, no ledger passed its limit, and no read of a text was wrong.** Two other kinds of answer were wrong, and both were fixed (findings 1 and 2).

- **The final code** had 56 minutes of load in five runs, none longer than 12: 782 faults and 4,336,972 acknowledged edits, with nothing wrong and nothing late. It also came through power loss on separate machines.
- **The hour-long soaks are of 051e6ba**, not of the final code. There were five. The three with one node a site kept every promise, time limits included: 2,264 faults and 11,295,883 edits,
  of which 1,225 were very large and 6 over 10 MB. The two with node groups did not: one had finding 2, and both missed time limits.
- **Promise 6 is not always kept in node groups,** nor under packet loss. Nothing was changed for findings 3 to 8, so expect them in the final code too.

## What the checker gained

Nothing was loosened, and old seeds draw the same faults. Each new rule or load catches a planted bug in `internal/verify`'s tests, but for `--mixed-connections`, which only varies the carrier.

- `--pasters`: pastes of 200 kB to 16 MiB, cuts as large, and edits of 1,000 to 100,000 patches, with the retries, races and rivals of small edits.
- `--faults usual,drain`: planned moves. Unlike any other fault, a drain does not excuse two contents kept under one ID.
- `--mixed-connections`: the load had shared its connections between reads and edits, all HTTP/1. Now some carry only edits, and some HTTP/2.
- `unread`: a site that is cut off must serve reads. They had been judged, but not demanded.

## On one machine

Built with `CGO_ENABLED=0 go build -tags faults`. Each run had a virtual machine of eight cores for the nodes, the load and the judge; those marked † had 12 or 20 cores of a shared one.
Runs were ended early only to make room for a later commit. Steal averaged under 1.5% in each.
The load is Peak unless a rate is given. *Late* counts reads and requests, so one stale second is hundreds; beside it is how many rounds had any.
S is `--secure`, M is `--mixed-connections`, and G is `--docs 40 --faults usual,drain`.

| commit | `quillmesh verify` | load | faults | edits acknowledged | wrong | late |
| --- | --- | --- | --- | --- | --- | --- |
| f054365 | `--seed 157394826` S M | 6 × 2 min | 185 | 1,117,328 | 0 | 0 |
| f054365 | `--seed 406829173 --nodes 2 --clashes 2` S M G | 6 × 2 min | 127 | 1,194,309 | 0 | 0 |
| f054365 | `--seed 730215946 --nodes 3 --docs 40 --faults slow-disk --rate 1000` S M † | 6 × 2 min | 219 | 623,168 | 0 | 0 |
| f054365 | `--seed 683051792 --pasters 3 --clashes 8 --rate 1000 --watchers 9` S M | 6 × 2 min | 166 | 572,429 | 0 | 0 |
| f054365 | `--seed 513946270 --nodes 2 --clashes 2` S M G | 4 × 2 min | 85 | 829,738 | 0 | 0 |
| a82284e | `--seed 513946270 --nodes 2 --clashes 2` S M G | 1 × 2 min, ended early | 20 | 205,065 | **1** | 10, in 1 |
| 051e6ba | `--seed 644498003` S M | 10 × 6 min | 743 | 5,679,564 | 0 | 0 |
| 051e6ba | `--seed 471445578 --nodes 2 --clashes 2` S M G | 10 × 6 min | 597 | 5,911,168 | 0 | 1,574, in 3 |
| 051e6ba | `--seed 730215946 --nodes 3 --rate 1000` S M G † | 10 × 6 min | 622 | 2,945,903 | **2** | 3, in 1 |
| 051e6ba | `--seed 438840364 --pasters 3 --clashes 8 --rate 1000 --watchers 9` S M | 20 × 3 min | 734 | 2,802,860 | 0 | 0 |
| 051e6ba | `--seed 837656333 --rate 1000` S | 10 × 6 min | 787 | 2,813,459 | 0 | 0 |
| 051e6ba | `--seed 359102847 --rate 10000 --clashes 2` M | 12 × 30 s | 91 | 2,819,149 | 0 | 0 |
| 051e6ba | `--seed 806451923 --nodes 3` S G | 8 × 3 min, ended early | 241 | 2,370,847 | 0 | 540, in 3 |
| fbef5da | `--seed 184699971` S M | 10 × 6 min | 767 | 5,650,921 | 0 | 588, in 1 |
| fbef5da | `--seed 982211951 --nodes 2 --clashes 2` S M G | 20 × 3 min | 606 | 6,021,898 | 0 | 75, in 2 |
| fbef5da | `--seed 224858599 --nodes 3` S G | 4 × 3 min, ended early | 106 | 1,210,138 | 0 | 2,159, in 1 |
| fbef5da | `--seed 384567459 --pasters 3 --clashes 8 --rate 1000 --watchers 9` S M | 11 × 2 min, ended early | 307 | 1,066,592 | 0 | 0 |
| fbef5da | `--seed 564804931 --rate 10000 --clashes 2` M | 13 × 30 s, ended early | 78 | 3,277,004 | 0 | 32,789, in 5 |
| fbef5da | `--seed 583147817 --nodes 3` S M G † | 3 × 3 min, ended early | 76 | 915,057 | 0 | 0 |

## On separate machines

Two nodes a site, each on four cores, with security on, round trips of 80, 160 and 240 ms, and a recorder that no fault touched. Packets were up to 60,000 bytes.
Power loss drops every write that was not synced; "all three" lost theirs one after another, within 1.4 s.

    quillmesh init firm --pool-limit 2000000 --pool-period 10s --node varnholm/v1=V1:7501,https://V1:7401 --node ...
    quillmesh serve --cluster firm/nodes/varnholm/v1/cluster.toml --node v1 --data DIR
    export QUILLMESH_CREDENTIAL=$(quillmesh credential verify --keys firm --role administrator --docs '*' --rate 1000000 --connections 100000)
    quillmesh verify record out --seed 291847365 --duration 280s --pool-period 10s --patience 3m --ca firm/ca.pem --docs 40 --mixed-connections \
        --pasters 3 --clashes 2 --node varnholm/v1=https://V1:7401 --node ...
    quillmesh verify judge out

- *Power* (10 faults, `--pasters 3 --clashes 2`): each site, one node, two sites overlapping, and all three sites three times, once with one cut off.
- *The tour* (17 faults): each site cut off for 7 s, each link cut, two one-way cuts, all apart, a site split; 1% loss, 5% with reordering and duplicates, 25% at one site;
  one site's clocks a day ahead and another's a day behind, and meanwhile the third cut off and then power lost at all three.
- *Destruction* (4 faults, `--rate 1000 --pasters 1`): kestrel-bay's machines destroyed; after five minutes, power lost at one survivor and then at both; new machines after 7.5; power lost at varnholm.

| commit | seed | faults | edits acknowledged | wrong |
| --- | --- | --- | --- | --- |
| f054365 | 820563941 | power | 414,938 | 0 |
| a82284e | 734692158 | power | 441,069 | 0 |
| 051e6ba | 291847365 | power | 422,689 | 0 |
| 051e6ba | 618273094 | the tour | 667,883 | 0 |
| 051e6ba | 947150382 | destruction | 625,248 | 0 |
| 051e6ba, `-tags nosync` | 125803476 | `sync`, and 3 s later power loss of all | 81,638 | **296,980**, with 3,581 of `lost-edit`, as it should be |
| fbef5da | 945910078 | power | 436,974 | 0 |
| fbef5da | 570062758 | the tour | 635,605 | 0 |

When kestrel-bay was destroyed, the other two were never stale and never a second without an acknowledgement until one of them lost power.
On 051e6ba, neither five blank disks beside one good one, nor six damaged ones, founded a new cluster: after 40 s every node still answered 503, and the logs that we read said why.
All disks blank is how a cluster is founded, and so is not refused.

The judge skips time limits here, so the times in findings 7 and 8 were read from the record, and from polling `/readyz`.

## Findings

| | kind | finding | seen on | afterwards |
| --- | --- | --- | --- | --- |
| 1 | **wrong** | Five edits waited at a paused site while their copies were charged elsewhere. It then acknowledged them as no duplicates, with no `tokens` and the wrong `day`. Text and ledger were right. | ceab2fd, seed 15, before the soaks | fixed in 2c68f83; that seed is clean, and it was not seen again |
| 2 | **wrong** | Three answers to `GET /v1/pool`, all marked stale, had `spent` plus `held` over the limit, by 39 to 107 tokens. Each came from a lagging node of a group, whose `held` was old. No ledger was over. | 051e6ba, seed 730215946, round 5; a82284e, seed 513946270, round 1 | f054365 caps `held` in a stale answer, and the second seed is clean on it. The first was repeated only with slow disks. That cap missed lags under a second, and raises of the limit: [since fixed](pool-holds-and-limit.md#a-sum-of-shards-seen-at-different-moments) |
| 3 | late | A site came back from a pause while another was flapping, or had lost its disks. It was stale for 3.3 to 5 s more, and once so was its partner. Node groups; 7 to 8% idle. | fbef5da, seed 224858599, round 1; 051e6ba, seeds 806451923, round 2, and 471445578, round 7 | **open** |
| 4 | late | One small document was stale by 3.4 s at a healthy site, while a node at another site had a slow disk (26% idle). | a82284e, seed 513946270, round 1 | **open** |
| 5 | late | A healthy site was stale by 1.0 to 1.5 s, for a moment, during or just after a fault at another. Only in node groups. | seeds 982211951, 471445578, 730215946, 806451923 | **open** |
| 6 | late | Starts of 3.1 to 4.0 s, when a whole site came back empty or all nodes started at once; one of 5.2 s, with 16% steal. Only in node groups at Peak. | 051e6ba, seeds 471445578, 806451923 | **open** |
| 7 | late | On separate machines, with very large edits in the load: starts of 3.1 to 3.6 s after all three sites lost power with one cut off (they were started 0.3 s apart), and 3.9 s for the replaced site. | fbef5da, 051e6ba, f054365 | **open** |
| 8 | late | At 1% packet loss on every link, northmoor was stale now and then: by up to 2.6 s on fbef5da, 1.2 s on 051e6ba. At 5% it was stale throughout, and the others at times. All went on acknowledging. At 25% loss a few answers from that site took over 5 s. | both tours | **open** |
| 9 | late | With about one very large edit a second, starts slowed as pastes gathered in the history: 3.3 to 7.5 s from the eighth minute. A busy shared machine. | ceab2fd, seed 13, before the soaks | [a stated limit](../docs/architecture.md#limits) |
| 10 | late | At 10,000 edits/s, sites were stale by a second or two, and two answers took over 5.3 s. The machine was 1 to 4% idle. | fbef5da, seed 564804931 | five times the stated load |
| 11 | late | A clean stop retired a paused site, and then the third site was paused. The retired one woke and stayed stale. That is a listed double fault, which the judge fails to excuse; its rule was left as it is. | fbef5da, seed 184699971, round 2 | within the stated limits |
| 12 | crash | In the build without syncs, after every disk had gone back a few seconds, a node panicked over an offset past the end of a text. Restoring every disk from backups leaves a like state; that was not tried under load. | `-tags nosync` | outside the stated limits |

Idle and steal are the worst 2 s within 4 s of a finding. In finding 5 steal was at most 1%, and in 3 and 4 none to speak of.

## Changed tests, read by someone else

- **c59f47c**, faked disk faults reach the log's reused files: stricter. It only adds to what fails, and its test fails without it. Earlier runs' slow, full and failing disks
  proved less than they seemed to; every run in the tables above has the change.
- **fbef5da**, the set-up of `TestSuspectLanesMakeWayForNewOnes`: as strict. It reaches the same state, no assertion or limit moved, and with the fix (d7efd87) undone the test fails.
- **5298b88**, `takes` in placement's test: as strict. Its witnesses now keep answering, as live ones do; every expected time stays. A new case has one that falls silent, and fails without the fix.
- **a9d73e1**, the bench's window when a cut is healed from outside: **not as strict in one case.** It now starts 3 s before the site is well, so the idle wait no longer dilutes the percentiles.
  But if a return takes over 3 s, waits in its earlier part are left out.
