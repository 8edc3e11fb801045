# The audit log

Status: stands.

**Problem.** In 0.1 a read, a refusal, both full backups, a new limit and a revocation wrote no line anywhere. The log must be at every site, but a read must not wait for another site, a site that is cut off must go on recording, and strangers must not be able to fill a disk.

## Options

Only the last was built. The others fail on reading.

- **Entries in the shards.** A cut-off site can commit nothing, yet still serves reads. Refusals would also compete with edits.
- **The revocations' set.** It is all in memory, and repairs itself by sending a thirty-second of it at a time.
- **A stream for each process.** Records are numbered within a stream whose ID is drawn at each start, so an old or empty disk never uses a number twice. A node says how far it has each stream, and gets the rest, 128 KB at a time.
  It asks one peer at a time, or an empty disk would be sent the log by all of them.

The list of streams grows by about 12 bytes with each start of a node that records anything, and is sent twice a second.

## Why nothing expires

Removing old records by a node's clock would let one wrong clock destroy evidence, and a ring of fixed size would let a flood push it out. So nothing is removed, and the rate is bounded, for each name and action apart: a flood of refusals hides no export.
What is over the rate is counted in one line a minute. An editor's page reads its document many times a minute, so openings are kept once an hour for each name and document.

On virtual time, 1,200,000 refusals in an hour, with 60 of another name's, left 1,179 lines and 267 KB of keys and values at each node. The first 1,000 are the burst; from then on it is two lines a minute, or about 0.7 MB a day for each node attacked.
The price is that a stranger's flood leaves only a count of other strangers' attempts, and that someone who opens over 10,000 documents at once leaves only a count of the rest.

## When a record is made

The router does it, from a column that every route must fill in. A stream is recorded before its first byte. We first recorded it before its handler ran, but then a watch of any made-up name was an "opening", and escaped the once-an-hour rule.
A change that ends in a 5xx is recorded as of unknown outcome, since a revocation that gets 503 still stands. A call [waits for the local disk](../bugs/0.2/known-38.md), but not for a second site.

The list of credentials is an index of this log: a node records each credential that it issues, or is shown for the first time.
