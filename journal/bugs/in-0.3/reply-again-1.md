# reply-again-1: an unchanged file can change the list after we have edited a table (open)

**Found by** the project's random negotiations over a table. With turn-cells-2, 26 of 3,000 failed in release 0.3.

**How it showed.** The file that we sent comes back unchanged. A pending change of theirs is dropped, or its deletion grows over our words.

**Cause.** That of [turn-cells-2](turn-cells-2.md): a pending change is known by its words, and the sent file shows it in another form.

**Fix.** None yet for that. A second file for the same turn no longer has this effect: see [deal-16](deal-16.md).

**Options that lost.** Keeping the list whenever the sent file would have changed it would hide the symptom, but accepting those changes might then not give their wording.

**Test.** `TestBugAFileThatComesAgainCanChangeTheList`.
