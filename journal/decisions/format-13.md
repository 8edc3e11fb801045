# Format 13: room to grow, and a real upgrade

Status: stands.

**The problem.** Matters, caps, money and events all need new stored fields, and several people will add them at once. At 0.3.1:

- Entries, ops and dedup records had closed codecs, so each new field meant a new hand-written form.
- No encoder asked which format was on. That was one variable for the whole process, so a simulation could not mix formats.
- `setting.go` said that a new setting needs only a `Kind` and a route. An older replica would have refused that entry, and never voted for its sender's log again.
- The upgrade was tested only against a patched copy of the same source, which shares every mistake of the original.

[Changing a format](../../docs/formats.md) says how things are now.

## Extensions

| option | |
| --- | --- |
| protobuf for whole entries | lost earlier, on speed: see [formats that can grow](formats-that-grow.md) |
| a length at the end of every record, as updates have | one byte for each entry, op and record, and every encoder would need the format in order to leave it out for 0.3.1 |
| **a bit that says an extension follows** | nothing while it is empty, and an entry without one is exactly an entry of format 12 |

With the bit, an entry's format follows from its contents. So redacting and re-encoding need not know which format is on.

The extension is kept as bytes, and not as a decoded message. Ops compare with `==`, sites must write the same bytes for the same book, and bytes carry an unknown field through for nothing. The string adds 16 bytes to an op. Putting the op's small fields side by side was meant to pay for that, and the counted costs of an edit stayed within their 3%.

The ledger and the holds have no message of their own. A ledger row is a dedup record with an op, and a hold or a debt is made from an op, so the op's extension serves all three. A book ends with the extensions of its holds and debts, and is unchanged if there are none.

A document's record and a checkpoint were protobuf already. We considered keeping their unknown fields, and chose to go on dropping them. They are worked out from entries, so a build that cannot update a field, such as a document's latest position, would pass on a wrong value in place of an absent one.

No extension has a field yet, and so no message is declared. The tests use field 1000.

## A kind names its format

A test that lists the kinds is updated by whoever adds one, without a thought. So the default is the other way round: `wire.Kinds` has the number of kinds in format 12, which never changes, and a feature for each later one. A kind that is in neither is in no format, and its first use fails, in the author's first test.

Three checks stand between a new kind and an older replica:

1. The operation refuses, with `format_off`. `service.Set` does so for every setting.
2. `Replica.append` stops the replica if an entry gets that far, and its turn is neither saved nor sent. Returning an error would have changed nine callers, for a case that is our own bug.
3. A replica does not vote for an entry whose format is off at its node. Its store's stamp would otherwise let in a build that takes the entry for damage.

A reader that skipped unknown kinds was ruled out. It would vote, and then hold another state than its peers.

## A new cluster

A blank store cannot start at 13. It may be replacing a disk in a cluster that is still being upgraded, and its label would stop every older node.

The first design turned 13 on just before founding. But a node whose founding then stalls has a stamp and no cluster, and if it is later pointed at a cluster of format 12, its pongs count there. So a node turns it on just *after* it has founded a shard, and before it is ready. If all the founders crash in that moment, the cluster stays at 12, and `status` asks for `finish-upgrade`.
While it is founding, a node accepts the label as if it had been asked. Otherwise it would drop the first founder's messages until the next pong.

## What the checks found

**The simulator.** `RunWithUpgrade` turns the format on during the faults, and gives every later entry and op an extension. It failed twice on one seed, and both times the simulation lacked something that real nodes have. The only disk with the stamp was lost before anyone heard, and nobody gave the command again. Then a learner was handed its predecessor's state without a label, and the third check refused the entries.

Of 1,000 seeds, 999 then passed, with 183,000 entries in the new form, 2,216 in the old one beside them, and 1,537 processes that learned the format from a label. In seed 882 a replica stopped itself as abandoned, with no override, long after every site had the format. The same draws do that with no upgrade at all, and so did one other of 2,500 seeds. It is not a fault of formats, and is not fixed here.

**The real upgrade.** Five nodes of 624dc21e, in groups and with security on, get about 57,000 requests over nine restarts. The first run that got as far as the restarts found a bug of 0.3.1: [a wall got 503 when another node stopped](../bugs/0.4/rota-1.md). A build that writes extensions too early fails the same check at the first node that runs it.

The test of turning a format on now starts from the real release too. The test against a patched *later* build stays, since only it can show that this build ignores what it does not know.

**Samples.** Those of formats 8, 9 and 10 had been written 101, 287 and 50 commits before the builds that were released, and that of 12 before 0.3.1. One from each of f9f5be0, d3705688, 1863579b and 624dc21e is now kept too, and all opened at the first try. The last also has an open hold, and a second cluster with walls, shares and a revocation.
