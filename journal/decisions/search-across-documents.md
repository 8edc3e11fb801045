# Search across documents, and what needs me

Status: built in 0.4.

## The problem

In a trial, finding a clause meant opening 3,203 documents, and finding what needed one lawyer in 200 took 800 requests.
Both need something derived from every text. It must not slow edits, tell of what is behind a wall, keep erased words, or outgrow the memory budget.

## The options

Only the last was built. The figures for bleve are from an earlier trial of 2.6.4, on 171 MB of contracts. The rest of each row is reasoning.

| | why not |
| --- | --- |
| bleve, an index for each shard | It indexed 7.7 MB a core-second, in 13% of the text's size. But scores tell of hidden documents, so pages must go by name, and it sorts all the matches for that: 14 ms for a common word in 100,000 short documents, and so some 140 in a million. Its segments are mapped into memory, outside any budget. An edit indexes the whole document again. And 64 indexes are 64 sets of goroutines and files at every idle node |
| bleve, one index for the node | an erased word stays until its segment is merged, and a handoff deletes documents one at a time |
| postings in the node's own store | erasing and handoffs would come free. But a contract is some hundreds of keys, in the write-ahead log and the memtables that edits wait for, and in every backup |
| a Bloom filter for each document | erasing is one key, but a search reads a gigabyte for a million documents |
| **postings in a second Pebble, with no write-ahead log** | chosen. Pebble does the files, the merging, the cache and the checksums, and `x/text` the Unicode. What is ours is a key's layout and an intersection |

A key is a shard, 48 bits of a word's hash, and a document's name. So a page costs by its own length, whatever the word, and a matter or a scope is a seek.
A row for each document lists its terms, so an edit writes only the words that came or went. The price is size, since a name is repeated for each word.

## What was decided within it

- **The index gives only names. The text decides.** A hit needs an offset and an excerpt, so its text is read anyway. That confirms phrases without positions, and no stale entry, collision or erased document can show.
- **The documents that wait are candidates too,** if the caller can see 16 or fewer. So a search just after an edit is right, and not partial.
- **`partial` goes by the caller's own documents.** One flag for the node would show each edit behind a wall. Hosts name the documents that wait, and the node that answers drops those that are hidden. Only a backlog of hundreds in one shard, or thousands at one node, is told to all.
- **"Needs me" is terms.** A name that a thread awaits is one, and "something to decide" is another, which is looked up under my matters' prefixes. Teams are applied when the question is asked, so a change of team indexes nothing.
- **Indexing does not load texts into the replica.** A read would have made every site merge every active document from then on, and pushed out texts that are in use. A **glance** gives the record's manifest to the indexer, which loads its own copy and drops it. A text that is in memory is frozen, as for any reader.
- **An idle shard is not asked.** Its status says whether anything has been committed. An idle node compares 64 statuses each second, and one without documents has no index files.
- **A backlog is bounded, and erasures pass it.** At most 256 documents of a shard wait in memory, and its cursor stops until there is room. A second cursor then looks ahead for erasures alone.
- **Erasing rewrites the shard's range twice, and starts a new manifest.** A deletion's key has the term too, and Pebble may only move it to the last level. The manifest has each table's first and last key.
- **A new timeline indexes the shard anew, if it has lost an entry that the index may show.** No change tells of an edit that was given up. At first any new timeline did so, and [so did every reboot](../measurements/check-of-search.md).
- **A document of over 50,000 different words has one term that every search asks for.** That bounds an entry's memory, and it is still found.

Two bugs were found by the index's own tests: a sequence of shards that could be gone through only once, and an iterator's error that the next shard's bounds cleared, so that a damaged table read as empty.

## What indexing may take

So that it does not slow edits, indexing takes an eighth of a node's cores (between a quarter of one and one) only below 200 edits a second. A busier node gives it a twenty-fifth of a core if it has answered a search or a list within a minute, and otherwise a two-hundredth.
It stops when the disk has less than one and a half times its reserve. `quillmesh_search_indexed_total` counts the documents that it has read.
