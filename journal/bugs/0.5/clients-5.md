# clients-5: Python could not remove a cap

Status: fixed. Found by an independent check.

**How it showed.** `set_cap(id, None)` always got 400.

**Cause.** Every field that was `None` was dropped from every body.

**Fix.** Only the generated calls drop them.

**Test.** `TestNoSlipWidensASetting`.

**Cost.** None.
