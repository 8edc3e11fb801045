# deal-2: a restore wiped their undecided change in a note

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** After a restore, their pending change in a note was outdated, with no words.

**Cause.** A note's content holds its suggestions' words too, and a restore overwrote it whole.

**Fix.** The restore carries those suggestions into the old content (`rewrite/restore.go`). One whose words differ there is outdated, and still quotes its new words.

**Cost.** One more pass over the contents.

**Test.** `TestARestoreLeavesTheirUndecidedChangeInANote`.
