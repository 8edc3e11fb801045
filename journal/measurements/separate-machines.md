# Soaks, and faults on separate machines

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

*This is the first check, up to 52da34b. What became of its findings is in the last column [below](#findings), and [the release's check](release-check.md) is of the final code.*

An independent check, by someone who had read the documents and [the checker](../decisions/independent-check.md) but not the implementation.
Everything ran on quiet virtual machines, at Peak (2,000 edits/s on a 3 MB document) and near the pool's limit.

**No acknowledged edit was lost, nothing was charged twice or overspent, and no read was wrong.** Two kinds of answer were wrong (2 and 8 below).
Promise 6 is kept most of the time, not always: 52 of 80 rounds missed a time limit, nearly always because a healthy site was stale, for a moment or for a few seconds.
The last build checked is 52da34b. The hour with no wrong answer is of an earlier one, 4948395; its stale reads still make `verify` exit 1.

## On one machine

Eight cores for the nodes, the load and the judge together; nine nodes use 80% of that. Build with `-tags faults`. *Late* counts reads and requests, so one stale second is hundreds; beside it is how many rounds had any.

| commit | `quillmesh verify` | load | faults | edits acknowledged | wrong | late |
| --- | --- | --- | --- | --- | --- | --- |
| 4ec4add | `--seed 898966004` | 3 × 6 min | 156 | 1,735,700 | 52 | 3,709, in 3 of 3 |
| da2e0fd | `--seed 86675440` | 10 × 6 min | 702 | 5,709,831 | 1,157 | 5,672, in 9 of 10 |
| 4948395 | `--seed 898966004` | 10 × 6 min | 712 | 5,660,722 | 0 | 2,039, in 4 of 10 |
| 4ec4add | `--seed 239010546 --nodes 3 --docs 40 --secure` | 3 × 2 min | 82 | 606,732 | 0 | 350, in 2 of 3 |
| 29d295f | `--seed 894480529 --nodes 2 --docs 200 --secure` | 4 × 2 min | 103 | 803,964 | 0 | 3,273, in 2 of 4 |
| 79428c0 | `--seed 894480529 --nodes 2 --docs 200 --secure` | 3 × 2 min | 83 | 601,354 | 0 | 2, in 1 of 3 |
| 4948395 | `--seed 365686574 --nodes 3 --docs 40 --secure` | 4 × 2 min | 103 | 753,389 | 1 | 7,885, in 3 of 4 |
| 3c17336 | `--seed 478917249 --nodes 2 --docs 40 --secure --clashes 8` | 4 × 2 min | 119 | 794,872 | 0 | 2,846, in 3 of 4 |
| e87cfb4 | `--seed 151538176` | 5 × 3 min | 182 | 1,402,074 | 0 | 5,873, in 1 of 5 |
| e87cfb4 | `--seed 238259211 --nodes 2 --docs 40 --secure` | 8 × 2 min | 217 | 1,553,765 | 0 | 2,498, in 3 of 8 |
| e87cfb4 | `--seed 399335012 --clashes 8` | 8 × 2 min | 232 | 1,506,785 | 0 | 8,732, in 8 of 8 |
| 0142130 | `--seed 151538176` | 4 × 3 min | 138 | 1,127,312 | 0 | 2,057, in 1 of 4 |
| 0142130 | `--seed 632338768 --nodes 2 --docs 40 --secure` | 5 × 2 min | 125 | 974,630 | 0 | 3,228, in 5 of 5 |
| 0142130 | `--seed 281550275 --clashes 8` | 5 × 2 min | 146 | 944,435 | 0 | 3,352, in 5 of 5 |
| 52da34b | `--seed 583288231` | 4 × 2 min | 123 | 731,682 | 0 | 2,415, in 2 of 4 |

The first soak was ended by our own test rig. That machine's kernel gives outgoing connections ports from 16384, and one took the port of a node that
was down for five minutes. Its 52 "wrong" all say that the node did not come back. 4948395 moved the rig's ports, and the same seed was run again.
Every "wrong" of da2e0fd's hour is finding 2: judged again without that one rule, the same records have none.

## On separate machines

One node a site on four cores, with round trips of 80, 160 and 240 ms, and a recorder that no fault touched. Packets were up to 60,000 bytes, so a
real network's slow start will be slower than this. Power loss drops every write that was not synced.

    quillmesh serve --site varnholm --node v1 --data DIR --listen :7401 --peer-listen :7501 \
        --peer kestrel-bay/k1=K:7501 --peer northmoor/n1=N:7501 --pool-limit 2000000 --pool-period 10s --insecure
    quillmesh verify record out --seed 103 --duration 5m --node varnholm/v1=http://V:7401 --node ... --node ...
    quillmesh verify judge out

With security on, use `quillmesh init`, `--ca`, and `quillmesh credential verify --role administrator --docs '*' --rate 1000000 --connections 100000`.
The judge skips time limits here, so times below were read from the record and the nodes' logs.

*The tour* is: each site cut off for 7 s, each link cut, two one-way cuts, all three apart; 1% loss, 5% with reordering and duplicates, 25% at one site;
one machine's clock a day ahead and another's a day behind, and meanwhile the third site cut off and then power lost at all three.

| commit | seed | faults | edits acknowledged | wrong |
| --- | --- | --- | --- | --- |
| 4ec4add | 101 | 10 power losses: 3 of one site, 2 overlapping, 5 of all three, once with a site cut off | 228,361 | 0 |
| 29d295f, `-tags nosync` | 101 | power loss of one site, then of all | 47,860 | **218,004**: every document gone |
| da2e0fd, `-tags nosync` | 102 | `sync`, and 2 s later power loss of all | 54,137 | **64,016**, with 4,746 of `lost-edit` |
| da2e0fd | 103 | none | 496,284 | 0 |
| 79428c0 | 103 | the tour (16 faults) | 480,035 | 0 |
| 4948395 | 104 | kestrel-bay destroyed, retired after 5 minutes, replaced empty after 7; 4 power losses of the others | 789,602 | 0 |
| 5eba451 | 103 | the tour, and 2 power losses of northmoor | 431,462 | 0 |
| 8ad2f66, secure | 105 | clocks a day ahead and behind, 2 partitions, power loss of all | 172,399 | 0 |
| e87cfb4, secure | 106 | the tour, and 2 power losses of northmoor | 547,125 | 0 |
| e87cfb4, secure | 107 | kestrel-bay destroyed, retired by command and replaced; then varnholm's disk emptied; 5 power losses, 2 of all three | 445,378 | 0 |
| e87cfb4, secure | 108 | a site cut off, and at once the link between the other two; four times | 207,228 | 0 |
| 0142130, secure | 109 | 6 partitions, 2% loss, a clock a day ahead, northmoor destroyed and replaced, a disk emptied, 5 power losses, 3 of all three | 521,949 | 0 |
| 52da34b, secure | 110 | 6 power losses, 3 of all three, once with a site cut off. Every start took 1.1 to 1.9 s | 197,722 | 0 |

When kestrel-bay was destroyed (4948395), the other two were never stale and never a second without an acknowledgement. Its replacement, seven minutes behind, was ready in 1.5 s.
At 1% loss nobody is stale. At 5% on every link northmoor is stale throughout and the others now and then, but all go on acknowledging.

## Findings

| | finding | seen on | afterwards |
| --- | --- | --- | --- |
| 1 | northmoor, back after 5 to 10 s, was ready only after 3.4 s. | 4ec4add, 4948395 | 1.7 s, twice |
| 2 | An edit sent once was called a `duplicate` if it waited through a meeting. | da2e0fd | fixed in 0d66f04; not seen since |
| 3 | When one site was lost or slow, the other two were stale, mostly by under half a second and when only the 240 ms link was left. | 4ec4add | fixed from 561b5f1 on: [staying fresh](../decisions/staying-fresh.md) |
| 4 | Three damaged or blank disks founded a new, empty cluster with a fresh pool. Outside the stated limits. | 29d295f | three damaged disks found nothing; one among blank ones still did in node groups, until 71bcee9. Disks that are all blank cannot be told from a new cluster |
| 5 | A restarted node said that it was ready while half its site's shards could not answer. | 29d295f | changed in b9e0093; not seen since |
| 6 | A returning site made the healthy two stale in 6 of 7 returns, and even ousted them from some shards. Only real TCP showed it. | 79428c0 | one stale read in 7 returns on e87cfb4 |
| 7 | With the third site retired, a survivor took 5.1 s to restart, and its partner acknowledged nothing meanwhile. | 4948395 | 1.9 s and 2.9 s |
| 8 | Two contents under one ID were both applied, with no fault in force, while their shard moved between nodes as planned. Charged once. | 4948395, seed 365686574 | fixed in 8065eb3: [a replica bequeaths its votes](../decisions/one-id-one-content.md) |
| 9 | A site had just been dropped, and then the link between the other two was cut. The busy document stalled at all three sites until the link healed, 5 s later. | e87cfb4, seed 151538176 | fixed in d7efd87. It was not the meetings: [the link had run out of lanes](../decisions/staying-fresh.md#the-one-that-was-not-the-protocol) |
| 10 | Starts of just over 3 s: every node at once took 3.1 to 3.4 s in five cases, and more when 12 struck. | 4ec4add to 0142130 | with node groups and TLS it was up to 7.5 s, from a [crowd of handshakes](../decisions/node-recovery.md). Nine nodes on eight cores took 1.2 to 2.4 s with the client port shut meanwhile, which we had to give up, and 3.0 and 3.5 s without |
| 11 | On 5eba451 kestrel-bay had no link for 70 s after a heal, even across a restart of every node, while the machines' clocks were a day apart. | once | **unexplained**. The test network may have failed to heal: three more heals under skew, with a probe beside them, were prompt |
| 12 | 4 starts in 36 stalled for 0.7 to 3.0 s before the first line of the log, zeroing a gigabyte in `heap.UseHugePages`. The node's own `ready after=` leaves that time out, as do the times above that came from the log. | since df04372 | fixed in 52da34b: the slowest of 150 starts took 35 ms |
| 13 | A few reads were answered, with 503 `behind`, only after 5.3 s. Node groups on a crowded machine. | 4948395 to 0142130 | 3.5 s of waiting after a slow handshake. Reads now wait 1.5 s and edits 3 s (dcae246). Not seen in 10 rounds of six nodes; **open** with nine nodes on eight cores ([recovery](../decisions/node-recovery.md)) |

We first put 12 down to the machines. It showed only once we timed starts from outside: 26 starts before that commit had no such pause. Another wrong guess: we blamed 6 on the busy shard's backlog. The logs showed idle shards just as late, which pointed at the link ([congestion](../decisions/links-congestion.md)).

## Changed tests, read by someone else

- **561b5f1**, the story `probe`: **less strict, now mended** (e89de5e). With a read in place of the retry nothing was acknowledged, so its two mutants only changed its transcript.
  The oracle now demands that a fresh read include all that was shown, and both break a promise there again. `vouch` keeps the old set-up, and kills its own mutant.
- **561b5f1**, the story `clash`, and the mutants: as strict. The same three answers come in another order. The reworded mutants take out the same rules; five of the new ones broke nothing, and [now do or are replaced](fresh-model.md).
- **8065eb3**, planned moves in calm seeds: as strict. The audit still allows one content only, under a harsher load. Seeds with no fault at all are half as many; seed 8 still kills `witness-a-clash` and `void-nothing`.
- **dcae246**, the stories keep a patience of 3.5 s: as strict, since no transcript moved. At 3 s no promise breaks either, but two requests time out before the moment that their stories are about. Seeds and vigils run on the real 3 s.
- **3e674c7**, the editor's long absence: as strict. Edits are held back in another way; every assertion stays, and a new one proves that they were held.
- **538d4e7**, where the load takes its bases: as strict. Any 410 still fails a run, and bases are still up to a minute old. What set the old failure off,
  two survivors that looked stale, no longer trips it; `verify` checks that directly.
- **`internal/node/peer/harness_test.go`**: as strict. No limit or assertion moved. Registering a connection before the check closes a gap through which a cut could miss it,
  the queue's length is the same, and more tests at once is harsher. The first of these predates the file's first commit, so only its result could be read.
