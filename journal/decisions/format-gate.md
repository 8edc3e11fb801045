# Turning a format on

Status: stands.

**The problem.** Nodes of different formats refused each other, so each of the formats 8 to 12 needed a full stop. The only other way took two releases and a warning in the changelog, and nothing enforced it.

| option | verdict |
| --- | --- |
| Turn the format on as soon as every node reads it | The way back would end as the last node starts, before anyone has seen the release work. |
| Decide it in each shard's view change | 64 decisions, none of which covers the revocations, the audit log, calls between nodes, or a node that hosts nothing. |
| Every node first pledges on its disk, and then all turn it on | A command that fails half-way leaves the format off, and some nodes unable to go back. It gains nothing: a node that is rolled back after its answer stops in either design. |
| A field in the placement table | Gossip can arrive after the first message in the new format, by another connection or a relay. |
| Compare formats in the hello | Connections outlive the decision, and a relayed link has no hello. |
| **A roll call, a stamp on the store, and a label on every message** | Chosen. |

Only the last was built. The label takes six spare bits of the topic's number, and is zero at format 12, so a message is no longer than it was. That leaves room for 63 more formats.

**A flaw in the first design.** It let any label turn the format on. One node on another cluster's disk would then have stopped every node that ran an older build.
So a label counts only after the roll call, or on a pong, which names its cluster. The model has no second cluster, but the test below does.

## Evidence

- The model has three nodes that are upgraded, rolled back, stopped and wiped in any order: 10,895 states, and no breach. Each of its five rules, left out, gives one.
- A test builds a program of format 13, whose log entries have a new first byte and the rest backwards. It patches the source as it builds, so no release has that format.
  Under load, it upgrades four nodes, is refused for an old node and for an absent one, rolls back, turns the format on, and starts the old build on the stamped disk, an old copy and an empty one. It finds such entries on the disk only afterwards.

## Left

A new store has format 12, so that it cannot turn anything on. A new cluster of a later release will therefore need the command once. A release that can no longer write format 12 must keep a blank node silent until it has heard the cluster's.
