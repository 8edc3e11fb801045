# known-8: the middle of an insertion that format 8 accepted lacked the mark of a file's author

[The earlier entry](../0.2/known-8.md) has who found it, the cause and what was tried.

- **Fix:** The imported file still has the fact, and never expires. Between the dead ends of such an insertion, a name gets the mark if that file has an insertion by that name from which those words could be left. A conversion now keeps those ends.
- **Not taken:** Asking the history. Sites differ in how much of it they have, so the answer would need an entry of its own.
- **Left:** An insertion whose ends had both gone before 0.3 converted its document, or whose layer format 8 had removed. Nothing then says where it was.
- **Cost:** A read of passages in such a document reads its file once at each node. A colleague of the same name who retypes those very letters gets the mark too.
- **Test:** `TestTheMiddleOfAnInsertionThatWasAcceptedInFormat8HasTheMarkOnceBothEndsAreGone`.
