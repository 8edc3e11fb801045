# Events: positions in the records, and one cursor

Status: built in 0.4. [Search and "what needs me"](search-across-documents.md) read the same index. A stale site's snapshot is to, and does not yet.

## The problem

Nothing worked across documents. In a trial, finding what needed one lawyer in 200 documents took 800 requests, and agents had to poll.
The promise that was wanted is strong: a cursor leads to an event for every acknowledged change that was sent after it, at any node, however much later.

## The options

Only the last was built. The others lost by reasoning, and have no figures.

| | why not |
| --- | --- |
| read the shards' logs | they are trimmed within seconds, and a snapshot skips them |
| a log of events beside them | it grows with the edits, so it needs a retention, and then cursors expire. A refill must copy it, and an erasure must reach it |
| the record's `touched` | it is all that a site had applied, so it differs between sites. A cursor from one would miss changes at another |
| one position for a document, with the kinds beside it | a page may end between a comment's position and the document's. The comment is then behind the cursor when the document's turn comes |
| **a position for each kind, in each log** | chosen |

A position is the number of an entry, so it is the same everywhere. It is in the record, so every way in which records already travel carries it, and no message of the protocol changed.
Many changes give one event, so catching up costs by the documents that changed, and never by the time away.

## What was decided within it

- **A row is a hint, and the record decides.** The first plan kept the kinds in the table. But the event's version needs the record anyway, and then a row that is left over can do no harm:
  after a downgrade, a damaged record, or a snapshot that raced with a checkpoint. The row keeps a byte of kinds only so that `to=me` can pass over it unread.
- **A page reads the disk or the memory, never both.** Merging the two would need a frozen view of the store, and a copy of every unsaved record for each page. A page from the disk ends at the checkpoint, and the next is from memory.
  The disk is read away from the loop, with no lock, since a position that moves meanwhile only moves onto a later page.
- **Kinds come from the entry's bytes.** The plan was a fact on every comment and suggestion. But nodes turn format 13 on at different moments, so one could log a comment without it after another had given a cursor.
  An edit's ID and its pins' kinds say enough. Only a large edit, whose pins are in a chunk, and a mention carry a fact. A plain edit has no new byte.
- **A place counts eight steps for each entry.** One entry can be a `changed` and a `comment`, and `limit=1` must be able to end between them.
- **The cursor is encrypted, and not only signed.** Its numbers count the edits behind a wall. So would its length, and so would its staying the same. It is always 1,932 characters, with a random nonce.
  Six bytes for each step is the most that fits in 2 KB. A signature for each shard did not fit, so shard 0's secret gives one key.
- **A page is filled before it is answered.** A short page with more behind it would count what is hidden. `more` is true of every full page, whatever follows.
- **Any new timeline gives `reset`, and the place goes back to the fork.** A reboot of two sites cannot be told from a restore. Going on from the fork means that such a reset loses nothing, and the simulator excuses no miss for one.
- **The hub keeps batches, and no queue for each stream.** A batch is indexed by matter, mentioned name and team seat. A stream that has come from another node joins at the last batch that its cursor has passed, and one that is too far behind reads pages.
  A team's stream is found through the matter's present team, since a list of the follower's matters would be out of date as soon as somebody joined one.
- **The kind `Silent`** is for settings, promises, places and companions. No follower needs it. With it the index names every record that has changed, which paging a snapshot will need, and it could not be recovered later.
  That use must still scan for an asker whose checkpoint is older than format 13.
- **"Seen" is an entry that joins a version into the record.** It needs no decider and no text.

## A miss that the check found

The simulator passed at once. The check on real processes then missed one event of 2,019, for one of six followers.
The hub folds a document's changes from three logs into one event. A stream that had read ahead for itself skipped that event if it had passed the first of them, though it had not passed the others.
A random test of the hub alone then failed at its first seed. An event now remembers all that it stands for. The lesson: the simulator runs replicas, and what lies above them needs its own law and its own random test.

## What it costs

On a quiet machine of 32 cores, 20 s each, three alternate runs, with nobody following. Times are ms above the floor.

| | before | with events |
| --- | --- | --- |
| Peak: cores | 1.06, 1.00, 1.02 | 0.98, 1.06, 1.01 |
| Peak: p99 | 7.2, 6.9, 6.8 | 6.4, 7.2, 6.9 |
| `firm --scale 0.1 --nodes 1`: cores | 2.48, 2.47, 2.51 | 2.51, 2.49, 2.44 |
| the same: p50; p99 | 20, 22, 26; 79, 56, 54 | 26, 25, 23; 65, 58, 48 |

The difference is within the runs' spread. An edit stores one number, and `internal/check/cost` did not move by its 3%. A checkpoint adds a delete and a put for each position that moved.
A node with no stream does nothing. One with any asks each shard five times a second, which wakes the sleeping ones.

## How fast it is

The two benchmarks in `internal/check/following`, on the same machine, with security on and one node a site. Three runs each, with every event checked.

| | the aim | measured |
| --- | --- | --- |
| a cursor from before 100,000 documents were created and edited, after a restart: events a second | 10,000 | 51,800, 53,400, 48,600 |
| the same with `matter`: changes passed a second | | 418,000, 372,000, 482,000 |
| 30,000 streams, ten for each matter, at 2,000 edits/s on the standard links: from an edit's send to its event, p50, ms | | 226, 218, 218 |
| the same: p99; longest | 2,000 | 471, 403, 401; 781, 518, 555 |
| the same: cores; resident MB, of a node with 10,000 streams | | 3.5, 3.2, 3.1; about 1,300 |

The last documents of the first benchmark come from replayed logs, and not from the index. A million documents were not tried.
The delay's floor is the links' 40 to 200 ms and half of the hub's 200 ms, so the median is near it. The cores are not: they include the edits, and 6,700 writes a second through HTTP/2 and TLS, and were not profiled.
Two streams shared each connection, and all 30,000 took 14 s to connect.

## What is left

- A stream with no matter, mention or team looks at every change. Only the bounds on connections limit how many there are, but [they give way to edits](../measurements/check-of-events.md).
- A host that hangs holds up its node's hub for all shards, until it is passed over. That took 0.7 s for a paused node.
- An old cursor with `matter` reads the record of every document that changed. The filter could go to the hosts.
