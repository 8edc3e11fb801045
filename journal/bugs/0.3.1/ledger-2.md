# ledger-2: a row of the ledger changes its ID after it has been shown (open)

- **Found by:** a tester of the pool, on three real nodes. Release 0.3 has it too.
- **How it shows:** An edit is logged at a site whose outgoing links are down, and retried at another with a second model call. Both copies get `duplicate: false`. A fresh ledger shows the second call under the edit's ID, and later under its own. The sums are right.
- **Cause:** Sites apply concurrent copies in different orders, so the one that pays must follow from the set of them. That is the dearest, which the contract demands where their contents differ and a site is lost. The retry is acknowledged, and can be read, before anybody knows of the first copy.
- **Fix:** None was built. These were weighed:
  - Letting the first committed copy pay. Each can be committed, with the third site's vote, before it hears of the other.
  - Giving both rows the edit's ID. The contract has each edit in the ledger once.
  - Making the acknowledgement wait for the third site, against the promise that two are enough.
  - Making a fresh ledger wait until its rows are `Stable`. That can be built, and would mend that one read, at the price of a wait or a 503 whenever a site is slow. It mends neither a plain read nor the two answers.
- **An independent check** found this sound for the two answers and a plain read. For the fresh ledger, the reported case, the wait is a fix that is left to try.
- **A later reading of that wait,** which was not built: a site with nothing to log writes a note only after it has applied many entries (`replica/apply.go`). So in a quiet shard the last rows never become stable. The read would need a new request that makes every member log, which 0.3 would not answer, and it would wait for a dead site until the view changes.
- **Test:** `TestBugADearerCopyTakesTheIDFromARowThatWasShown`.
