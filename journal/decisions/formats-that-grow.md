# Formats that can grow

Status: stands.

**The problem.** In 0.1 every record was a row of varints with no tags. Any new field changed `wire.Format`, and so stopped all three sites for an upgrade.
A link closed on a kind of record that it did not know, and a hard state with one more byte was taken for damage.

**The choice.** Control records are protobuf. Three things keep a compact codec:

- An update and its progress, which are sent for every batch. Each ends in an extension: a protobuf message with its length, which takes one byte while it is empty.
- The calls within a site that carry edits and texts, and which end likewise. The other calls are JSON.
- The hello, so that builds of any two formats can still tell each other why they will not talk. Whatever follows its fields is ignored.

**The cost**, to write and read once: medians of seven alternating runs on a busy machine, against f4a7274.
The benchmarks are `Update`, `Probe` and `Report`, in `core/replica`, `node/directory` and `core/pool`.

| | before | now |
| --- | --- | --- |
| an update with one entry | 1.1 µs, 148 bytes, 4 allocations | 1.2 µs, 149 bytes, 4 |
| the same as protobuf (a sketch that was not kept) | | 4.0 µs, 170 bytes, 17 |
| a probe and its answer, with 64 idle shards | 1.3 µs | 3.6 µs |
| the same when all 64 have changed | 203 µs, 21.5 KB | 402 µs, 23.4 KB |
| a pool report | 0.9 µs, 37 bytes | 3.5 µs, 64 bytes |

At twenty probes a second, that adds about 0.005% of a core to an idle node, and 0.4% to one with 64 busy shards.
Most of a busy answer is hard state that has not changed. Leaving that out is the next thing to try if probes ever show in a profile.

`quillmesh bench peak --binary ... --duration 12s` was run four times on the commits on each side of each half of the change, all four side by side.
The busiest node used 0.60 cores before the protocol's records changed and 0.61 after (4906c66, cb593c3), and 0.53 both before and after the node's did (c21c6b1, 4731503).
The machine's load was over 100, so those runs say nothing of latency. In six earlier pairs, 4731503's median was 1 to 5 ms worse than f4a7274's each time.
Twenty other commits lie between those two, and the adjacent commits showed no such pattern. It has not been measured on a quiet machine.

**Bytes that are hashed.** A ballot's mark is a digest of its proposal, and two proposers rely on getting the same one. Protobuf does not promise the same bytes in two builds,
and a new field would change them anyway. So that digest, and the placement table's, hash a frozen list of fields. A revocation is named by the hash of its JSON, which is passed on exactly as it came.

**The test.** `TestRollingUpgradeAndDowngradeUnderLoad` makes a later build with `go build -overlay`. That build adds a field to every protobuf message at every depth, to every extension and to the hello;
sends unknown kinds of message, topic and call; and writes an unknown row. Four nodes are upgraded and downgraded one at a time under load, and one is wiped and refilled by the other build.
Three deliberate faults each fail it: closing a link on an unknown record, refusing an extension, and calling a row with an unknown field damaged.
The third passed the audit of edits, because the node was quietly refilled. Only the test's reading of the logs catches it.

**Not solved.** A build that cannot read a log entry cannot apply it either, so a new kind of entry takes two releases. [The rule](../../docs/formats.md) says how.
