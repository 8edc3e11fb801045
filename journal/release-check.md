# The check of release 0.1

An independent check of the final code, by someone who had read the documents and [the checker](independent-check.md) but not the implementation.
[The promises](../docs/promises.md) were listed afresh first. The final code is 051e6ba; fbef5da lacks only its one fix, which the simulator found while this check ran.

**The hour's soaks are still running.** So far no edit was lost, nothing was charged twice or overspent, and no read was wrong.

## What the checker gained

Nothing was loosened, and old seeds draw the same faults. Each new rule or load catches a planted bug in `internal/verify`'s tests, but for `--mixed-connections`, which only varies the carrier.

- `--pasters`: pastes of 200 kB to 16 MiB, cuts as large, and edits of 1,000 to 100,000 patches, with the retries, races and rivals of small edits.
- `--faults usual,drain`: planned moves. Unlike any other fault, a drain does not excuse two contents kept under one ID.
- `--mixed-connections`: the load had shared its connections between reads and edits, all HTTP/1. Now some carry only edits, and some HTTP/2.
- `unread`: a site that is cut off must serve reads. They had been judged, but not demanded.

## On one machine

Built with `CGO_ENABLED=0 go build -tags faults`. Each run had a virtual machine of eight cores for the nodes, the load and the judge; those marked * had 20 cores of a shared one.
The load is Peak unless a rate is given. *Late* counts reads and requests, so one stale second is hundreds; beside it is how many rounds had any.
S is `--secure`, M is `--mixed-connections`, and G is `--docs 40 --faults usual,drain`.

The figures follow when the soaks end.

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
| 051e6ba | 291847365 | power | 422,689 | 0 |
| 051e6ba | 618273094 | the tour | 667,883 | 0 |
| fbef5da | 945910078 | power | 436,974 | 0 |
| fbef5da | 570062758 | the tour | 635,605 | 0 |

The judge skips time limits here, so the times in findings 5 and 6 were read from the record, and from polling `/readyz`.

## Findings

| | kind | finding | seen on | afterwards |
| --- | --- | --- | --- | --- |
| 1 | **wrong** | Five edits waited at a paused site while their copies were charged elsewhere. It then acknowledged them as no duplicates, with no `tokens` and the wrong `day`. Text and ledger were right. | ceab2fd, seed 15 | fixed in 2c68f83; that seed is clean, and it was not seen again |
| 2 | late | With about one very large edit a second, starts slowed as pastes gathered in the history: 3.3 to 7.5 s from the eighth minute. A busy shared machine. | ceab2fd, seed 13 | [a stated limit](../docs/architecture.md#limits) |
| 3 | late | A site came back from a pause while another began to flap. It and the third site took 4 to 5 s to form their epoch, and were stale until then. Little steal, 8% idle. | fbef5da, seed 224858599, round 1 | **open** |
| 4 | late | At 10,000 edits/s, five times the stated load, sites were stale for up to 1.9 s and two answers took 5.5 s or nearly. The machine was 1 to 4% idle. | fbef5da, seed 564804931 | beyond the stated load |
| 5 | late | At 1% packet loss on every link, northmoor was stale now and then: by up to 2.6 s on fbef5da, 1.2 s on 051e6ba. At 5% it was stale throughout, and the others at times. All went on acknowledging. | both tours | **open** |
| 6 | late | After all three sites lost power with one cut off, some nodes took 3.1 to 3.5 s to start. The sites were started 0.3 s apart, and very large edits were in the load. | both power runs | **open** |
| 7 | late | A clean stop retired a paused site, and then the third site was paused. The retired one woke and stayed stale. That is a listed double fault, which the judge fails to excuse; its rule was left as it is. | fbef5da, seed 184699971, round 2 | within the stated limits |
| 8 | late | Three reads were stale by 1.14 s, 1.5 s after another site stopped flapping. No steal. | 051e6ba, seed 730215946, round 1 | **open** |

## Changed tests, read by someone else

- **c59f47c**, faked disk faults reach the log's reused files: stricter. It only adds to what fails, and its test fails without it. Earlier runs' slow, full and failing disks
  proved less than they seemed to; every run in the tables above has the change.
- **fbef5da**, the set-up of `TestSuspectLanesMakeWayForNewOnes`: as strict. It reaches the same state, no assertion or limit moved, and with the fix (d7efd87) undone the test fails.
- **5298b88**, `takes` in placement's test: as strict. Its witnesses now keep answering, as live ones do; every expected time stays. A new case has one that falls silent, and fails without the fix.
- **a9d73e1**, the bench's window when a cut is healed from outside: **not as strict in one case.** It now starts 3 s before the site is well, so the idle wait no longer dilutes the percentiles.
  But if a return takes over 3 s, waits in its earlier part are left out.
