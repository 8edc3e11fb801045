# FIRM-11: a counter-proposal gave no `decision` event

Status: fixed. Found by an independent check.

**How it showed.** The suggestion left the list, and its follower took it for open.

**Cause.** Kinds were told from an edit's ID and its new pins, and a counter has neither.

**Fix.** An edit that closes a suggestion says so in its entry.

**Test.** `TestAFollowerIsToldOfACounterProposalAsADecision`.

**Cost.** A few bytes in such an entry. A further reply with `replace=true` still drops suggestions with only a `turn` event.
