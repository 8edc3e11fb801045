# deal-16: a file that was received twice brought back decided changes

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** After one change was accepted and one rejected, the same command made two new suggestions.

**Cause.** A reply knew only the undecided changes.

**Fix.** A file with the bytes of the last reply changes nothing. For any other file that answers the same turn, the last one is compared again, and whatever both would do is left out (`docx/further_reply.go`). That covers every kind of suggestion, and a file that was saved again.

**Options that lost.** A hash alone misses a file that was saved again. A record of each decision would not serve for replies that 0.3 took.

**Cost.** A further file for one turn takes up to twice as long.

**Test.** `TestDecisionsOutlastFurtherFilesAndReverts`.
