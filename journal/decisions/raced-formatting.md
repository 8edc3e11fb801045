# Every replica checks the edits that raced with formatting

Status: its law and its registers stand. How it finds and compares races, and its cost, are [replaced](races-in-their-lines.md).

**The problem** is [desk-14](../bugs/0.4/desk-14.md). The rewrite can do nothing about it: it may be a plain edit of a document that has no structure yet, and such an edit must cost nothing more.

**The decision.** A replica notes a **race** in the document's record when it applies an edit that formats and whose base is behind, or one that deletes or splits and whose base lacks some formatting. That takes only the entry.
A job later compares versions of the text, and what it finds is logged as an edit that writes the registers of the earlier fix. A race is forgotten only once a check finds nothing left to list.

| option | weighed on paper, but for the last |
| --- | --- |
| Work out the look or the list in the merge | A node of 0.3 would read the same version otherwise, so it needs a format, and a new part in every image. The result must not depend on the order of the two edits, but when the formatting comes second the text no longer has the rewrite's patches or its base. |
| Pins on the formatted words, read when the list is | It needs no duty, and there is no version without the item. But a dead pin does not tell a rewrite from a deletion, or a replaced word from a moved one. So the list would search the present text for the words, and items would come and go with later typing. Moves from the middle of a range need a pin on each word for ever. Every deletion would have to remove those, and 0.3 removes none. |
| Acknowledge formatting only once every site has answered | No duty on the disk, since a retry would repeat the check. But formatting would take the longest round trip, and wait for a view change whenever a site fails. |
| A duty of the formatting's site, until that edit is stable | It dies with that site's disk. And stability is about what sites had applied, where planners go by what they had merged, so it misses a race at one site. |
| A request for the deciding site with each formatting | It outlasts any site. But each would be followed by a second edit, raced or not, and a deciding site of 0.3 would drop it. |
| **A duty of every replica, from the entries alone** | Chosen. No format: the record has two more fields, which 0.3 skips, and the result is an edit that 0.3 reads as any other. |

## Details that mattered

- **It judges by the result.** No entry says what its planner had merged: `Seen` is what was applied when it was logged. A new fact in the entry would need a format. So the check plans the patches again with the formatting in view, and compares. The rule for plain edits thereby also says which words stand for which.
- **Sites find different things**, since each notes the edit that it applies second. So the edit has a random ID: a derived one with two contents would be an ID conflict, and a view change. The deciding site logs at once, and the others after a second if they still find anything.
- **A site that returns late** would list again what was confirmed long ago. So the edit also records the version whose races it covers.
- **The text is not purged** past the oldest base of an open race. The simulator fails without that.
- **There is a version with the loss and without the item**, for about a round trip. So a heavy read of the newest version waits for the races that it has. Otherwise a clean export could slip through.
- **It lists, and does not repaint.** The check knows which look is due. But a repainting would be nobody's edit, so neither an undo nor a revert of the formatting would take it back, and the rule may have paired the wrong words.

## Cost

A plain edit compares two vectors. `internal/check/cost` is within its recorded counts.
A job makes one pass over the painted leaves, and starts at most every 20 to 250 ms for a document. Only a race whose edits [have met](../bugs/0.4/race-checks.md) then costs a difference of two versions, which counts against the edit's author. A site loads the text for it, even if nobody reads it there.
A document with over 20,000 open races refuses edits until its checks catch up.
