# IDs and ledgers expire, and each site decides for itself when

Status: stands.

## The problem

The archive of dedup records only grew. An independent check measured 20 bytes an edit at each site with counted IDs, and 94 with random ones: 3.5 and 16 GB a day at Peak.
The contract asks for less. A ledger is kept for 400 days, a random ID for 24 hours, a counted ID for ever, and an ID's content while its base is usable.

## What we chose

Each site thins its own archive ([`dedup/expire.go`](../../internal/core/dedup/expire.go)), under four laws:

1. An ID's content is forgotten only once it is a day old, and the document's saved watermark has passed its edit.
2. A counted ID keeps a bit for ever. An ID that names something, such as a suggestion, a comment or a decision, keeps its whole record.
3. A day's ledger is given whole or refused, also to a reader who began before it expired.
4. An age runs from the fastest site's clock to the slowest site's.

By the first, a retry whose ID is forgotten gets 410 at every site, so nothing is applied twice. Applying an entry never reads the archive. So sites that have thinned different amounts still have the same texts and totals, and need agree on nothing.

Blocks are dated when a look, every ten minutes, first finds them. So the edit's path writes nothing more than a number in each record, and backfilled blocks and older stores need no case of their own.
A queue on the disk says when each run of blocks is next worth reading.

| option | |
| --- | --- |
| Log an entry that expires things everywhere at once | It needs a new kind of entry and a rule for absent sites. It buys only that two sites refuse an old ledger in the same minute. |
| Forget random IDs after 24 hours, whatever their base | A quiet document's base is usable for seven days, so a retry on the second day would be applied again. |
| Count in pool days | A test's pool day lasts seconds, and the promises are in real time. |
| Ranges of counted IDs in a table of their own | A backfill would copy two things, from donors that have thinned different amounts, and could miss an ID in both. |
| Ranges inside the blocks | One range could stand for millions of rows, all to be written in one batch of a backfill. |
| **A bitmap for each 256 numbers, inside the blocks** | Chosen. It is not constant, but comes to about half a byte for each counted ID in the test, where every other number is skipped and the disk compresses nothing. |

## What failed

A seeded year of restarts, old disks, refills from both donors in turn and two wrong clocks found both of these.

- **A refill lost counted IDs.** The receiver cut a reply into blocks, and put all its bitmaps in the first. A later backfill that began after that block never saw them. Blocks now end only where a donor's did.
- **Small blocks piled up**, 120 more in 400 days. A block was joined only to the one before it, and neighbours do not come of age in order. It is now joined both ways.

In that test, with ledgers of 20 days, a site's archive goes from 41 KB to 46 KB in 19,500 further edits.
The simulator runs whole replicas with a day of one second. Its oracle had to learn the two answers that the contract allows once a content is forgotten: `duplicate` for a counted ID, and 410 for another.

## What is left

- **The sums by document and agent expire with the ledger.** They are made from the blocks, so a refilled site could not make them again. The pool keeps each day's total for 4,096 days.
- Records from before format 12 do not say whether they name something, so only their charges expire.
- **Named versions still share nothing.** Twenty of a 3 MB contract, each one letter from the last, add 21 MB at each site. Deleting one must take its words off the disk and leave the others whole, and no option that was thought through does that simply. None was built.

| option | |
| --- | --- |
| A common store of pieces for each document | A deleted version's words stay, unless pieces are counted, and the count races with the naming of another version. |
| A difference from an earlier version | Deleting that one must first rewrite all that depend on it, including any that is half written. That is a new protocol, over data that cannot be replaced. |
| Sharing within the store | A version is one compressed chunk, so two have no bytes in common. The same goes for a turn's Word file. |
