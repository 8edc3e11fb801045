# A power was signed as a plain figure

Status: fixed. Found by an independent check.

**How it showed.** Flat text shows 10⁶ as 106. An agent rewrote that to 107, which was signed with nothing listed. An agent also built on a "not" that was struck out.

**Cause.** Nothing asked whether a plain edit had met the two looks that change what words mean.

**Fix.** The line is listed as `misread` if a writer of flat text leaves new raised words, changes a figure that has a raised part, or works within 80 characters of struck words in that line. Keeping the 7 raised would be a guess: the agent may have meant a hundred and seven. Such a writer is an agent, or sends a guarded edit, or a patch that replaces. The editor's plain edits only type or only delete, so a person's keys list nothing. Nor does a person's patch that replaces just the raised characters. An ordinal's raised ending lists nothing when its figure changes.

The tools `read`, `search` and `clause` now name such words too: see [DEAL-16](DEAL-16.md).

**Test.** `TestAWriterOfFlatTextChangesNoRaisedOrStruckWordsUnlisted`, `TestAPowerThatIsRewrittenAsFlatTextIsListedInEveryMode`.

**Cost.** Such an edit reads the looks within 80 characters of each patch. That first added 2 to 3% to an edit's statements, so the rule for plain edits now reads a patch's own looks once, and not twice. A look that comes only from a style is not seen.
