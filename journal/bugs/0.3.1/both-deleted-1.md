# both-deleted-1: their formatting was missed behind words that both sides deleted

**Found by** the random deal 4753, as a crash in `suggestFormats`. That was first only guarded against.

**How it showed.** Both sides delete the same words, and they also make the rest bold. Part of that was not suggested. If the words had a paragraph's end, the reply crashed.

**Cause.** The two deletions cancel, so their wording and the agreed text match straight across them. That match was taken to be in one piece in the sent file too.

**Fix.** It is cut there, and the guard has gone.

**Cost.** None.

**Test.** `TestTheirFormattingIsFoundBehindWordsThatBothSidesDeleted`.
