# A site loses power for 30 minutes

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

The outage that Quillmesh is built for: under Day, one site loses power for half an hour. The others' p99 should hold, and the contract should be identical at all three sites within 3 s of its return.

**Both were missed, in one run of 608a663.** The contract came back after 18.6 s, and the others' p99 rose from 25 ms to 159 and 252. The texts were identical, and no edit was lost or charged twice.
One check of replaces failed, and a second cluster showed a livelock.

## How it was run

Each site had one node on an 8-core virtual machine, with TLS and a memory budget of 8.6 GB. Round trips were 80, 160 and 240 ms. The load had a fourth machine, with no delay to any site.

    quillmesh init firm --pool-limit 1000000000000 --node varnholm/v1=V:7501,https://V:7401 --node ... --node ...
    quillmesh credential bench --keys firm --role administrator --docs '*' \
        --rate 1000000 --connections 100000 --holds 1000000 --hold-percent 100 > bench.credential
    quillmesh serve --cluster firm/nodes/varnholm/v1/cluster.toml --node v1 --data DIR --listen :7401 --peer-listen :7501
    quillmesh bench day --fault kill --victim northmoor --duration 40s \
        --site varnholm=https://V:7401 --site ... --site ... --ca firm/ca.pem --credential-file bench.credential

Northmoor's power was cut, which dropped its unsynced writes, and its node was started 30 minutes and 1 second later. It had missed about 3,600,000 edits.
A script on its machine timed the return, from the start of the process until it had read the whole contract, not stale. It then read that version at the other two sites, and compared SHA-256 hashes.

These things were not as they should be:

- **Packets were up to 60,000 bytes, not 1,500.** The network's packet size had been set for other work. Expect slower copies on a real network.
- The dead machine refused connections, where one with no power would be silent. So its loss was easier to notice.
- The load did not pause for the return, although promise 2 allows that. The contract had also grown to 5.2 MB, and the promise is for 3: Day does not hold its size.
- The hosts were shared, and uneven. Varnholm's node went from 3 cores to 1.4 after eight minutes under the same load, which we put down to its neighbours. Kestrel Bay's did not.
- The build is older than the pacing of copies (2abfcce), and nothing was run again after it.

## The other two sites

Times are in ms above the floor, for edits that merge. The target for p99 is 10. Each site kept up its 667 edits a second, and none was refused or shed.

| | Varnholm: p50 | p99 | longest | Kestrel Bay: p50 | p99 | longest |
| --- | --- | --- | --- | --- | --- | --- |
| the 93 s before | 9.8 | 25 | 57 | 9.5 | 24 | 57 |
| the outage | 11.1 | **159** | 1,129 | 12.0 | **252** | 2,185 |
| the 20 s of the return | 5.7 | 231 | 360 | 6.0 | 268 | 464 |
| the 10 s after | 4.0 | 15 | 23 | 4.0 | 17 | 28 |

The longest gap between acknowledgements was 1.05 s. A search's p99 stayed at 12 ms at Varnholm, and went from 10 to 142 at Kestrel Bay.

We took no profile during the outage, so the cause is inferred. Kestrel Bay took Northmoor's clients as well as its own, and each of Varnholm's edits needed its vote.
It went from 2.9 cores to 3.9, and to 5.0 by the end. Once Northmoor was back it took 1.9, and the p99 fell at once.

**Memory grew throughout.** The live heap went from 0.36 GB to 1.1, and was still 1.0 just after the return. There was no run of this length without an outage, so we cannot say which of the two causes that.

## The return

| from the start of the process | |
| --- | --- |
| the node is ready, after 54 snapshots | 3.1 s |
| its log reports the other shards' copies done | 7 to 17 s |
| the first answer about the contract | 18.0 s |
| the whole contract, not stale | **18.6 s** |

The three hashes were equal. The benchmark's own figure was 18.5 s.
At Peak there is one document to copy. Here there were 201, and the contract came at about the end, although a client was asking for it. We did not trace why, or measure how much was copied.

## A replace that was not trimmed

The benchmark exited with `wrong replace (3 times)`, in 4,100,000 edits. It prints only the first, and each of three watchers checks every edit, so this may be one edit.
That one was an `if_unchanged` rewrite of "Licensee Buyer corporate deduct Insu milestones Subsidi". The text got the right words, but the first and last were deleted and inserted again, where they should have been left alone.
The same words are trimmed properly when tried alone. The likely cause is `trimWithin`: the comparison gives up after 20 ms by the clock, and then replaces everything.
A busy node can wait that long for a core. A bound on the work would not have that fault. This is neither proved nor mended. Every other check passed.

## Promise 2 at Peak

A second cluster had the same build and links, on 4-core machines. Its contract had 3.3 MB, and was aged by 3,900,000 edits. Packets were again up to 60,000 bytes.

    quillmesh bench catch-up --fault kill --behind 3600000 --site ...
    quillmesh bench catch-up --fault wipe --behind 20000 --site ...

| seconds until the whole contract, not stale | first | second | third |
| --- | --- | --- | --- |
| wiped | 2.92 | **3.01** | 2.49 |
| over 3,600,000 edits behind | 2.87 | 2.38 | **failed** |

The hashes were equal in the five runs that ended. The node was ready in 1.2 to 1.7 s. There is no margin for smaller packets.

### The run that failed: a text that was loaded for ever

Kestrel Bay, which had suffered no fault, answered reads of the contract with 503 `behind`. We first blamed Northmoor's return, since that is when we noticed.
But its memory and CPU show that it fell behind minutes earlier, in the flood that ages the text, and then could not recover at Peak's 2,000 edits a second.

A text is dropped when over 100,000 edits wait to be merged into it, which is 50 s of Peak. Loading it again from an old image took about 90 s.
By then the queue was too long again, so the text was dropped as it arrived, before a new image could be written. A profile showed the replay, and the live heap rose and fell with each round.
That lasted eight minutes after the flood. We then stopped the load, and the site answered 105 s later. The other two sites served the contract meanwhile. The run's final checks were never made.

11634b0 keeps a text that has just been loaded. It has a unit test, and this run has not been repeated with it.
