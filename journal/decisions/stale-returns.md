# A site that missed an import

Status: in the product.

## The problem

A site that returned on its own disk got the record of every changed document in one snapshot, and its donor read all of the shard's records to find them.
After missing 400,000 new documents it took 17 s and 3.1 GB to vote. That snapshot was also the reason for the cap of 250,000 documents a shard.

## The options

Only the last two were built. The others are reasoned, and were written down afterwards, by the independent check.

| | |
| --- | --- |
| A partial snapshot, as for a blank disk | The disk's own records could be out of date until they were listed, so a site that is then cut off could serve none of them. |
| One snapshot in several messages | The messages would be small, but the site would still wait for all of them, and install them at once. |
| **Find the changed records by the index of changes** | Chosen. The events keep it anyway, so a donor's work goes by what was missed. |
| **Leave out the documents that the disk has never had, and list them afterwards** | Chosen, from 1,024 in a shard. The listing of a blank disk does the rest, and every record on the disk is right from the install on. |

## What was decided within it

- **A record says which entries made its document.** Two sites can make one at once, so it has the first of each log. It is left out only if the receiver has applied none of them.
  The snapshot is dropped if the receiver has moved on since it asked.
- **Births begin with format 13.** At first they did not. But 0.3.1 copies a record with the fields that it does not know, and applies a second making without saving it. That birth was then missing, and a site that had only that one would have kept an old record.
- **A donor trusts its index only beyond a noted place:** its first checkpoint with format 13 on, and after each snapshot or listing of its own. An earlier build saves records without their rows. For an older asker it reads every record, as before.
- **A page of the listing passes over the records that the asker has,** up to 8 for each that it may send. With 64, and no bound on the pages being read, [the donors were swamped](../measurements/ten-million.md#a-return-that-swamped-its-donors).
- **The cap is a million, and stays.** A whole snapshot is one message, and a blank disk still needs one while the third site is away. So does a stale one that missed many new documents.

## What still grows

- The records of changed documents that the disk already had come in one snapshot, at 1.4 KB of memory each.
- The listing reads every record of the shard at its donor, though it sends few. That takes about a minute at ten million.
- A donor reads all of the shard's tombstones.
- If a listing takes over a minute, the index of that shard's words is made anew.

The figures are in [ten million documents](../measurements/ten-million.md), and the check in [its record](../measurements/check-of-cold-documents.md).
