# OUTAGE-1: a site that kept running waited for the whole image

Status: fixed. Found by an independent check.

**How it showed.** After a cut or a freeze of 18 s at Peak, the site took no edit and fed no watcher for 6 to 9 s on a line of 5 MB/s. A killed site took edits after 0.6 s.

**Cause.** A replica that had a text from before its snapshot was never passed over, so that it could serve that text after a second cut. All but plain reads waited for 28 MB.

**Fix.** It [passes requests on as any returning site does](../../decisions/passing-on.md), and keeps the newest words for a second cut. A call that was waiting when the snapshot came is sent on too. A feed that has settled on the earlier text asks again once another site is within reach.

**Tests.** `TestAHealedSiteFeedsWatchersAndTakesEditsBeforeItsCopy`, and the four of `core/service/superseded_test.go` that begin with a large text. `TestAHealedSiteHasTheTextBeforeItsCopyAndKeepsItIfItIsCutOffAgain` asserts what it did.
The simulator's reads are plain again, since every text can list its conflicts.

**Cost.**

- During the copy an edit takes up to 0.6 s longer than at a started site, and the whole text crosses the line once more.
- With edits paused, the first current read comes about a second later than borrowing gave it.
- A site that is cut off again within about a second of its first answer gives 503, if the words have not come. After a passed-on change it serves only plain reads. Both are in `known-32`.
- During the copy, and just after it, a watcher can be ahead of a plain read at the same site.
- A started site's own copy comes about 3 s later at 5 MB/s, without early texts.

**Not fixed.** `K30` needs a field in the snapshot and a model, as [its entry](../0.3.1/K30.md) says. The site's own copy is still late (`stalls-4`).

## What an independent check found in the fix

| find | now |
| --- | --- |
| After a second cut, searches and lists lacked an edit that the site had acknowledged. | Fixed: the earlier text is let go. |
| They did so with no second cut, if the site that had answered was paused or killed. | Fixed likewise, and a read goes on to the third site. `TestASearchAtAHealedSiteNeverGoesBack`. |
| At Peak on 2 MB/s, 7 of 10 second cuts left 503, where 0.4 gave a stale text. | Open, in `known-32`. We kept the fix: the old wait came with every return, and this needs a second cut within seconds. |
| After a cut of under 15 s with 20 MB of edits, the first edit took 19 s at 1.2 MB/s. | Open, as `short-cut-backlog`. 0.4 took 21 s. |

It also read the tests. The wait for kept words has no test against a read's patience, as borrowing had. The healed site's test cuts only after a prompt edit, and so avoids the third find.
