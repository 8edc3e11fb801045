# The list of documents: volumes of sorted lines

Status: in the product.

## The problem

A search of names looked at 2,000 documents in each request, and read their records on the loop: two minutes for 1.6 million.
The only order was by name, so the page fetched up to 10,000 rows to sort them, and was wrong beyond that.
The aim is 200 ms at p99 among ten million, in each order, at any depth, and for a caller who may see few.
A word matches anywhere within a name or a title, and that had to stay.

## The options

Only the last was built here. [The first](cold-documents.md#the-index) was measured at a million, and the others were reasoned.

| | why not |
| --- | --- |
| pages of 256 lines by name, each with a Bloom filter and its latest time | A search reads every filter: 35 to 70 ms a million. A deep page by time took 300 ms a million, and so did common words that are never together. |
| a row for each document, keyed by time and by title | A page would cost only itself. But titles would be in keys, which outlive an erasure in the store's manifest. Words would still need an index. |
| runs that never change, merged by size | It writes least. But the largest merge is the whole shard, in memory, and so is an erasure's. Outdated lines would have to be checked against records, without a bound. |
| **volumes of up to 8,192 lines, by ranges of names** | Chosen. Each has its lines once in each order, in blocks of 64, and exact lists of the lines that have each three bytes. Every step has bounded memory, and no line is out of date unless a loose one outranks it. |

## What was decided within it

- **A search reads a few rows of each volume.** It goes by the first line of each block, the lines that have the words, and the caller's spans of names, and takes whichever way reads less.
  The page so far is shared between shards, so later volumes are mostly ruled out by one row.
- **A wrong guess:** that walking a volume in the page's order ends soon for a common word. By title it does not: `lease` comes after every deed. A test that counts rows showed it. A byte for each line now says which block of each order has it.
- **Saving a record writes one loose line.** A volume is rewritten once a thirty-second of it is loose. That share trades the writes of scattered changes against the loose lines that every search reads.
- **The index begins with format 13.** An earlier build would leave it out of date, and would leave an erased title in it. Until then a list is made as before, and only by name.
- **Migration is the usual path.** Volumes are built from the records, one for each checkpoint, and one shard of a node at a time. A search reads the records beyond the last. A shard of under 256 documents never gets an index.
- **A cursor holds its whole place,** so it outlasts its document. It is always that of a document that the caller was shown.
- **An erasure scrubs the shard's whole index.** After a split, a title's old copies lie under other keys than its volume's.
- **Restricted matters are left to the front,** which asks the rules about each name. They could be 100,000 spans, so it sends them only after two requests have not filled the page.
