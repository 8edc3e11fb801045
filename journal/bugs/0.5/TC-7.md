# A rewrite changed another clause

Status: fixed. Found by an independent check.

**How it showed.** Two clauses changed places while an agent thought. It was given the other, and changed that.

**Cause.** `current` was whatever lay at the old place.

**Fix.** `current` is empty if it holds a line that stood elsewhere at the base, by its ID or by its words.

**Test.** `test_a_rewrite_leaves_a_clause_that_has_taken_its_words_place`.

**Cost.** An outdated answer searches 128,000 characters unless its paragraphs have kept their IDs. In plain text, a clause that was both moved and reworded is not recognised.
