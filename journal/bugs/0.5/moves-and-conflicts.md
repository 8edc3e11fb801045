# A clause was signed twice, not at all, or with mixed words (DEAL-2, 3, 4, 6, 7)

Status: fixed, in that each is now listed to check. Found by an independent check.

A conflict with a move offered wordings for one end of it. Words that were copied, restored or reverted out of a conflict left it behind. A revert missed words that had moved, and tore a move that had been changed. One author's second tab stranded words. In each case the clean export succeeded.

**Cause.** A conflict, a comment's cover and a revert's trail all follow characters, and a move makes new ones.

**Fix.** `core/structure/clash`: see [the decision](../../decisions/clashes.md). A check of the fix found that one author's deletion of words was still undone by their own stale move, which is now listed too. A revert and a restore also carry a moved clause's comments.

**Tests.** `check/deals`: the four laws on drawn deals, and a story for each reason.

**Cost.** A register for each paragraph that is moved, cut or commented on, of up to 1,000 in one edit. A copy, a slice and a restore look up the conflicts of their source.

**Left.** See `docs/known-issues/clashes-unlisted.md` and `moved-history.md`.
