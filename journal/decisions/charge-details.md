# A charge keeps its time, its matter and its counts

Status: stands.

**The problem.** The ledger had one number for each model call. Providers bill input, cached input and output at rates that differ by a factor of fifty, so no bill in money could be made, then or later. The two OpenAI meters did not read the cached tokens at all.

**The decision.** The details are the extension of the op that makes the charge (`pool.Details`). `opOwe` writes the time, the matter and `Quillmesh-For`. `opReport` appends the four counts, which is all it takes to merge two protobuf messages. The debt keeps those bytes, and `opPay` repeats them. So whichever site pays, after whatever failover, logs what the first site saw.

- **The matter is stored only for a refiled document.** For any other the name says it, as it does for rows from before format 13. A plain paid edit has only its time: 8 bytes, and no message or wait.
- **`unknown` is not stored.** It is the charge less the counts, so the five always add up.
- **An overrun is taken off as a row is read,** output first (`Counts.Between`). Three places shrink a debt, and none has to know of counts.
- **The sums have the details from the first day.** A sum's key gains the matter and `for`, and its value the counts, only where there are any. Rows of format 12 keep their bytes, and nothing has to be added up again when bills come.

**Cost.** Counted for each edit of Peak's mix, over three replicas, with format 13 on and off. Messages, steps and syncs are the same.

| | bytes sent | bytes synced | allocations |
| --- | --- | --- | --- |
| without | 488 | 518 | 207.6 |
| with | 499 | 535 | 213.1 |

The recorded counts are taken in format 12, and so do not show this.

## What we did not do

- **Take a declared charge's time from its edit,** which has one, and so add no byte to the log. Erasing redacts an edit's time, and a site that got only the redacted entry would have another row than the others.
- **A level of sums by matter.** Spend by matter reads the sums by document, so its time follows the documents that spent. A month's bill will want that level.
- **Widen every CSV file of spend.** Two of our own tests counted on where its lines end, so other programs do. Only one that is about matters or `for` has the new columns.
- **Hold `Quillmesh-For` to the form of a sign-in name.** People write "Dana Whitfield". It may have 64 bytes, which is too few to be a clause that outlives an erasure.

An edit that settles a reservation has the time and the matter of the hold, which keeps them as a debt does. At first it had the edit's. A refiling between the two then moved the charge to another matter's bill, which the contract forbids.

Spend by matter or by `for` needs format 13. A neighbour of release 0.3 ignores both, and an independent check got every matter's tokens as one's.

`TestTheLedgerHasTheProvidersOwnCounts` holds the ledger and the sums, at every node, to the stand-in's own bill: three dialects, whole and streamed, with the calling node killed, the documents refiled, and each edit sent four times.
