# Unequal flags

Status: stands.

## The problem

An independent check started three nodes with `--history` of 400 days, one hour and for ever, and with unequal `--memory`. Nothing complained.
One site would have deleted history that the firm meant to keep, and the site with most memory could accept a document that the one with least could not load.
The manual only said to give every node the same, though the default for memory depends on the machine.

Each node now sends both flags in its answers to probes.

## History

| option | why not, or why |
| --- | --- |
| Refuse a node whose flag differs, as for `--pool-limit` | A cluster with unequal flags would not start after its upgrade, and the period could never change. |
| Always follow the longest flag that is heard | A firm's policy would change with a command line, with no audit record, and when a node was replaced. |
| Take the flag of the node that founds shard 0 | An upgrade founds nothing, and that node's flag may be the shortest. |
| **A setting, which begins as the longest flag** | Chosen. It has an ETag and an audit record like the other settings. |

Earlier builds did not record the flag, so the upgrade can go only by what the nodes are started with. It waits for all of them, and nothing expires meanwhile: keeping too long can be mended, and deleting cannot.
The first value is written by the rule for any change of a setting, naming the version that it read. So three sites may try at once, and none can replace what an administrator has set.

Shard 0 has the setting, but every shard deletes, and in a group most nodes do not host shard 0. So each node makes a fresh read once a minute, and trusts it for two.
A node that is cut off, or was paused, therefore deletes nothing. A deletion that was prepared under another period is dropped.
A longer period thus takes up to two minutes to bind. Waiting for every node would make the change fail whenever one is away, to save two minutes' worth of history that was 400 days old.

## Memory

Refusing a node with another budget would forbid raising it one node at a time. So the limits on a document's weight, and on the number of documents, follow the least budget of any member, and `status` warns.
A node saves the least, and raises it again only while it hears every member. It costs an edit one atomic load.

It does not cover a budget that is lowered after a large document was accepted, nor a small node that has never been heard.
The limits on one request and one answer are still each node's own.
