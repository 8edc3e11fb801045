# Plain reads gave a reference's old number

Status: fixed, but for the tool `search`. Found by an independent check.

**How it showed.** After a renumbering, the other side read "clause 4". The tools `read` and `search`, the command's `read` and a text export gave "clause 3", with no sign of that.

**Cause.** The text keeps a reference's words, and only the structure has its value.

**Fix.** The client's `Unshown` reads from the structure what flat text does not say: such values, and words that are raised, lowered or struck out. The tools `read` and `clause` give that as `unshown`. The command's `read` names each stale reference on its standard error. A text export has the values. `import --replace` turns those back unless the file's editor changed them, so that the references stay live.

**Test.** `TestEveryReadTellsWhatFlatTextDoesNotShow`.

**Cost.** Each of those calls also reads the structure, which goes through the whole document in a slot for large reads. Under Peak on a crowded machine that read took 7 to 28 ms, beside 0.7 for a plain read and 17 for a search. The routes `GET /v1/docs/{doc}` and `/search` are as they were, and a named version keeps only its stored words.

**A loss in the fix.** An independent check exported "clause 4", whose stored words were "clause 3", and changed it to "clause 3". The import found nothing to do, and "clause 4" was signed. Such a file is now refused, with the cause, even if it came unchanged from `read`, since the two cannot be told apart, and the same test shows it. A stale reference in a clause that the file moves is still listed for nothing: `moved-stale-reference`.

**Undone for `search`.** It read the structure for each match. With 400 agents making a call every 4 s beside Peak, 655 of 751 searches then failed as overloaded, and a `read` took 1.5 s. Without that, none failed, and a `read` took 43 ms against 10 before the fix. So `search-unshown` is open. The real fix is a read of a range's looks and references that passes over no other paragraph.
