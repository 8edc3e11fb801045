# Watching a range, and compressed watches

Status: stands.

**Problem.** At Peak a whole watch is 257 kB/s, whatever its reader looks at. 20,000 of them would be 41 Gbit/s.

## What a range is

| option | verdict |
| --- | --- |
| Anchor the ends to two characters of the merged sequence | The same at every site. But once the character before the range is deleted, the merge rule puts a new insert at the start *ahead* of its tombstone, and so outside. The contract says inside |
| **Move two offsets through each edit, as the watcher's site applied it** | Chosen. It is the contract's rule word for word, and needs only the events that the feed already has |

A watch that starts at an old version, or that has lost its place (a slow reader, a snapshot, another site), has no edits to go through. `Frozen.Follow` walks the text's segments instead.
Our first idea was to map the offsets through `Diff`, but that joins a deletion with the insert beside it, and so loses which side of the start the insert was on.
The walk also has the anchors' flaw, and corrects it from the order of the edits' numbers. A test against moving the offsets edit by edit found one mistake in that correction, at its first seed.
For edits from one site it now agrees in all 30,000 trials. Two sites' edits have no order, so there the insert counts as inside: a watcher would rather see a word too many.
Either way `from` and the text come from one version, so a range always equals a read.

## What it costs

A watcher of a range is a place in the document's one backlog, as [any watcher](node-watchers.md) is. The loop does nothing for it.
Each batch of the backlog (10 ms of edits) is parsed once, and its edits are composed into sorted regions. A range that touches no region finds its shift with one binary search.
Only a range that is touched goes through the batch's edits. Parsing our own JSON looks odd, but it lets a node serve ranges from the bytes that it already pulls from a neighbour.

`go test ./internal/node/feed -bench Ranges` takes 20,000 ranges of 5,000 characters over one batch, with edits spread evenly (three runs on a busy machine):

| a batch of | each range through every edit | with regions |
| --- | --- | --- |
| 20 edits (Peak) | 3.3 to 4.0 ms | 0.78 to 0.83 ms |
| 500 edits (Hot) | 94 to 108 ms | 61 to 67 ms |

So at Peak it is 0.08 cores. At Hot with edits spread evenly over half the ranges are touched in every batch, and 20,000 would need six cores before any write. Keeping each region's own list of edits would be the next step.

The rest is writes: two statuses a second for each watcher, and its changes. They go out in the feed's paced rounds, in cohorts apart from those of whole watches, so that editors do not wait behind the crowd.
A full round of 128 cohorts takes a quarter of a second or so, so with that many watchers a change can come later than `every` asks. When thousands lose their place at once, only four at a time ask the replica.

`quillmesh bench peak --range-watchers 17000 --gzip` took their node from 0.5 to 2.1 cores, and from 140 to 870 MB (one run, on an overloaded machine). In a profile, sending was 45% of that node and moving the ranges 12%.
The limit of 20,000 open files for a process kept us from the full 20,000. Whether the acknowledgements' p99 stays the same could not be told on that machine.

## Compression

Each batch is deflated by itself, once, when the first watcher wants it so. A watcher's stream is a gzip header and then those pieces, with its own small events in stored blocks between them. Only the checksum is computed for each watcher.
A compressor for each watcher would do better by referring to earlier batches, but would cost its CPU and its window for every one of them. A gzip member for each batch would need no checksum of ours, but not every client reads past the first member.

At Peak, over the same 10 s, a whole watch was 257 kB/s plain and 81 kB/s compressed. Five ranges of 5,000 characters took 0.8, 0.9, 1.0, 1.2 and 8.8 kB/s, their first text included.

Go's HTTP client and browsers ask for gzip by themselves, so most watches are now compressed. That showed in a test of a watcher that never reads: its megabyte of one letter no longer filled the socket. It now uses noise, both plain and compressed.

## An EventSource that reconnects

It sends its first URL, and the last event's ID. That ID is a version, and takes the place of `at`, so the old offsets gave other words once the range had moved.

| option | |
| --- | --- |
| Follow the range from the URL's `at`, if that is usable | A client that has updated `from` and `to`, and relies on the header, sends the very same request and means other words. It also does nothing for a URL without `at`. |
| Put the range in the ID of each `reset` and `change` | That ID is promised to be the version. |
| An ID on a block with no data | Not every parser keeps one. |
| **Put it in the ID of a `status`, and send one after each of those events** | Chosen. A bare version means what it did, and a quiet range's bookmark does not grow too old. |

Only requests with an `EventSource`'s headers get those statuses, so other watchers cost what they did. A break between an event and its status still leaves a bare version, which the API's page tells clients how to notice.

## Resuming in a browser

An `EventSource` cannot change its URL, and sends back only its last event's `id`. So it gets a `status` after every event, whose `id` has the range's version and both its ends.
If the connection breaks between the two, the browser sends only the version, and the page must resume by hand.
