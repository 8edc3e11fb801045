# reply-again-1: an unchanged file can change the list after we have edited a table (open)

**Found by** the project's random negotiations over a table. With turn-cells-2, 26 of 3,000 failed in release 0.3.

**How it showed.** The file that we sent comes back unchanged. A pending change of theirs is dropped, or its deletion grows over our words.

**Cause.** The sent file has the change in another form, and the reply takes that over. In seeds 163, 1233, 1659 and 2574 we have written in a cell or a row that they would delete. Their guard has only their own words, so it is not outdated, and the file shows it as deleting ours too. The mend is to guard the whole cell. In seed 542 their hidden words go out in the next row, since their own cell goes out as our insertion.

**Fix.** None yet. A second file for the same turn no longer has this effect: see [deal-16](deal-16.md).

**Options that lost.** Keeping the list whenever the sent file would have changed it would hide the symptom, but accepting those changes might then not give their wording.

**Test.** `TestBugAFileThatComesAgainCanChangeTheList`.
