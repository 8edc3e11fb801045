# busy-restore: a large restore or revert got 503 for minutes on a busy node

Status: narrowed. An independent check found it, with a restore across 50,000 edits at `--memory 256MB` under load. That case has not been played again.

**The causes,** from reading. A restore's plan runs to its end even when its request has run out of time. The plan was then thrown away, and each retry took as long. And `WithHistory` took its caller's slot before it waited for the index, so a caller's other requests waited behind that wait. A small node gives a caller one slot.

**The fix.** A restore's plan that took over 0.85 s is kept for 30 s, or until its request has an answer that is no 503. The slot is taken once the index is ready.

**The test** is `TestARestoreThatOutlastsItsRequestIsNotPlannedAgain`, of the keeping alone. The slot has none, since we found no certain way to stage a wait for the index.

**What it cost.** Up to four plans stay in memory for 30 s. A caller may have as many requests waiting for indexes as it has connections.

**Left open.** A revert is planned on the newest version, in two steps, and each retry begins again.
