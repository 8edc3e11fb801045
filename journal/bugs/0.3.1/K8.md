# K8: a typed reference without a caption went out of date unlisted

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** Somebody types "clause 4". A clause is then added above that one, and nothing is listed.

**Cause.** Only an import and a confirmation recorded which clause such words mean.

**Fix.** Every edit records the references that it makes, as its base numbers the clauses. A suggestion carries that from its own base until it is accepted, since it may wait through a renumbering. A reply records theirs, and a turn records any that 0.3 took.
One that was already wrong in its file has no fact to go by.

**Options that lost.**

- Working the meaning out later, from the version at which it was typed. That version expires, after two minutes at Peak, and sites differ in how much history they have. One version would have two lists.
- A second edit that records it after the acknowledgement. A crash, or a quick export, would miss it.
- Listing each unrecorded reference. Every turn would be refused once somebody had typed a right one.
- Registers in the edit that records a suggestion. Both builds' histories would show that as a change of formatting.

**Cost.** In a generated Word contract of 3 MB, on shared cores, planning a plain edit takes about 31 µs, for 18. The first edit that cites a number counts the paragraphs, off the loop. So does each that cites a number which no clause has.
That took 55 ms, for which it was once withdrawn. It now writes out only the labels that could match, and takes 26. Plain text pays nothing. A suggestion in a document with structure is planned once more. An edit that records a reference counts as a change of structure, in a watch and in the history.

**Test.** `TestATypedReferenceIsListedHoweverItWasWritten`, `TestAReferenceThatTheyTypedIsListedIfItsClauseGetsAnotherNumber`, `TestATypedReferenceIsListedOnceItsClauseHasAnotherNumber`.
