# override-new-1: an override gives up the ledger rows that the last site had not copied

Still open, as [before](../override-new-1.md). We read what it would take to make the rows again from a history that had been copied, and built nothing.

An edit in a history has its ID, its tokens and a wall time. A row also needs the pool's day, what kind of charge it was, and the entry's place in its log, by which the archive is ordered and copied.
Near midnight or under a wrong clock the day would be a guess. So such rows need a table and a transfer of their own, and a way to say that they are doubtful.

`TestBugAnOverrideGivesUpALedgerRowThatTheLastSiteHadNotCopied` shows the short ledger.
