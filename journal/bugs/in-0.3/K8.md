# K8: a typed reference without a caption goes out of date unlisted (partly fixed)

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** Somebody types "clause 4". A clause is then added above that one, and nothing is listed.

**Cause.** Only an import and a confirmation recorded which clause such words mean.

**Fix.** Each turn now records ours, and each reply records theirs, as their wording numbers the clauses. An edit of the structure records those that it makes. **Still open:** one that a plain edit makes, and whose clause is renumbered before the next turn, and one that was already wrong in its file.

**Options that lost.** Recording in plain edits too was built, and worked: it is the same call, in `EmitPlain`. Two copies of one edit converged in both orders, though only one had the record. But in a generated contract of 3 MB, a plain edit took 30 to 90 ms if it made a new reference, against 18 µs if it did not. One random insert in 90 did, and agents write references all the time. It needs labels that are kept from one version to the next. Listing each unrecorded reference would refuse every turn after somebody has typed a right one.

**Cost.** An edit of the structure that makes a new such reference counts every paragraph, about 50 ms in 3 MB. A turn reads the text once more. A reply whose new words have a number accepts its changes once in memory.

**Test.** `TestAReferenceThatTheyTypedIsListedIfItsClauseGetsAnotherNumber`, `TestDecisionsOutlastFurtherFilesAndReverts`, `TestATypedReferenceIsListedOnceItsClauseHasAnotherNumber`. `TestBugAReferenceThatAPlainEditTypedGoesOutOfDateUnlisted` shows what is left.
