# Backups: restoring version 0.1, and which backup is the full one

Status: stands.

## The problem

The guide told people to upgrade through the zip whenever the format changed, and the format has changed.
A trial showed what that costs: Alice's named version and an agent's words came back as the administrator's, a revoked agent worked again, and the pool was full.
Only the copy of a node's disk had all of that, and this build refused one made by 0.1.

## Converting a disk

| option | why not |
| --- | --- |
| The engine reads both formats | Two sets of decoders in the code that has to stay small, for ever. |
| Read every node's copy at once, work out the last state, and found a new cluster on it | The converter would have to repeat the view change, to decide which entries count. And 0.1 documented one command on each node, with only that node's copy. |
| Apply each copy's committed entries, and write only a checkpoint | An edit can be acknowledged before any disk records it as committed, so this loses some. Three copies that each applied different entries could not send each other a snapshot either. |
| **Translate each copy alone, row by row, and let the nodes meet as after any restart** | Chosen. |

None of the others was built. With the chosen one the converter decides nothing: the view, the hard state and the uncommitted entries all go across.
So does the shard's secret, which is why old versions still work as a base and a retry of an old ID is still a duplicate.
`internal/node/format2` has the frozen decoders. It writes through `replica.Importer` and two small `import.go` files in `pool` and `dedup`, and so knows no new byte layout.
A stopped node's directory goes the same way, after it has been copied, since even opening a Pebble store changes it.

Four things did not map one to one.

- **A take** used to name the total taken of its counter, and now names its gain. Beyond the checkpoint the gain can be worked out, and every site finds the same.
  The log also keeps applied entries for a site that lags, and there the earlier total is gone. The converted log begins after the last such take, and a site that lacks it gets a snapshot.
  We first thought of dropping every take, and letting the accounts take again. That overspends: the next view shares the shard's debt among three sites, and the tokens come back to one.
- **A large edit** was a stub at some sites and whole at others. It becomes a whole entry everywhere, which needs no agreement on a chunk. One of over 60 MiB that is not yet in a checkpoint is refused, with advice. Only naming a version of so large a text makes one.
- **Revocations** were a document, and are now each node's list. A node takes them from its own copy of that document and from its log, and the nodes then exchange them as usual.
- **The index of labels** is not made. It would be a new edit, on which three separate conversions would have to agree. Names without an index line are already read from their copies.

## A restore could overspend the pool

The first run with two nodes a site failed, and with this build's own copies: the accounts had 469,289 tokens when 468,480 were left. With copies from 0.1 it was 470,434.
Each node is copied at its own instant, so one shard came back from before it gave some tokens, and another from after it took them.
With one node a site each copy has all the shards at one instant, and no run showed it.

| option | why not |
| --- | --- |
| Pause all takes while the copies are made | Exact, but it needs a new command that reaches every node at once, and does nothing for the copies that already exist. |
| The giver gives again | It would need every report to carry what was taken. |
| **The taker puts back what its giver does not remember** | Chosen. It already sees both numbers, and gathers the tokens like any others if it has spent them. |

Putting back is a take of a negative amount, limited to the account's quota, so a mistake is safe: the tokens are taken again when the report arrives.
The pool's model found one fault in the first attempt. A day whose takes were all put back looked unused at one site and used at another, so their books differed. Counters now record that they were used.

Under load, without this the accounts of node groups had 37 and 2,253 tokens too many. With it, all four runs had the exact amount at the first look after the nodes were ready.

## The zip

It now has `authors/{doc}`. Two routes let an administrator write in another's name. They are apart from the ordinary ones, so that no credential can do it there, and the edit's ID still shows who did.
The restore makes one edit for each author, not for each passage, and can be interrupted and run again.

## Figures

From single runs on a busy machine, with 100 documents of 5 MiB of random letters:

| | time | memory |
| --- | --- | --- |
| Converting a 313 MB copy from 0.1 | 7.4 to 8.2 s | at most 99 MB |
| Saving the converted node's disk | 1.9 s | the node's peak rose from 67 to 77 MB |

## How it is checked

`testdata` has three disks and a zip that 0.1 made with security on, and what that cluster told its clients. One disk is older than the others.
The test restores them, and compares texts, authors, named versions, two days' ledgers and the revocations. It retries old IDs, spends the pool to its last token on two days, and refills a site.
We broke the converter in six places to see that a test notices. Five were caught there. Keeping the applied takes in the log was not, so that has a test of its own.

With the program of 0.1 at hand, this also runs node groups, and copies taken under load:

    go test ./internal/node/format2 -old /path/to/quillmesh-0.1

## What remains

- In node groups the extra tokens could be spent before they were put back. [That is mended](../bugs/0.2/spend-2.md).
- By reading only: if two copies from 0.1 each have an applied take that the other lacks, neither site can send the other a snapshot. Both must have been saved within a round trip of each other, just after a checkpoint, or while the two were apart.
- By reading only: sites may disagree on the quota of a day before the conversion, which matters only if two clocks later go back to it.
