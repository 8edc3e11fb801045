# K8: a typed reference without a caption goes out of date unlisted (partly fixed)

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** Somebody types "clause 4". A clause is then added above that one, and nothing is listed.

**Cause.** Only an import and a confirmation recorded which clause such words mean.

**Fix.** Each turn now records ours, and each reply records theirs, as their wording numbers the clauses. **Still open:** one of ours whose clause is renumbered before the next turn, and one that was already wrong in its file.

**Options that lost.** Recording in each edit would count every paragraph, about 7 ms in 3 MB, and would make a plain edit a change of structure for every watcher. Listing each unrecorded reference would refuse every turn after somebody has typed a right one.

**Cost.** A turn reads the text once more. A reply whose new words have a number accepts its changes once in memory.

**Test.** `TestAReferenceThatTheyTypedIsListedIfItsClauseGetsAnotherNumber`, `TestDecisionsOutlastFurtherFilesAndReverts`. `TestBugAReferenceThatWasTypedSinceTheLastTurnGoesOutOfDateUnlisted` shows what is left.
