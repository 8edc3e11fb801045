# given-way: a change undid an answered removal or restriction

Status: partly fixed. Found by an independent check, in the fix of [clients-2](clients-2.md).

**How it showed.** A removal from a team raced with a new title. A read in between still had the member, under the ETag that the matter kept afterwards, so a later PUT under If-Match put her back. Likewise a PUT of a title alone lifted a restriction that was under way.

**Cause.** A tentative record that has given way is left out of reads, but the next change replaces it. The ETag did not tell that state from the one after its second record, and the check for widening looked only at what binds.

**Fix.** A record that has given way counts differently in the version. Widening is judged by all that a request replaces.

**Test.** `TestAVersionThatLackedAChangeCannotUndoItOnceItBinds`, `TestARestrictionThatHasGivenWayIsNotLiftedUnasked`.

**Cost.** After a restriction that was given up, the next PUT must say `restricted`, though the matter reads as open.

**Still open.** A read and a write that both fall between the slower change's two records still replace it unseen. The writer cannot tell that change from one that was given up, so the slower request would have to notice and fail. `TestBugAReadAndWriteBetweenAChangesTwoRecordsUndoesIt` shows it.
