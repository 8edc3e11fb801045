# deal-17: their new comment was dropped if an older one had the same words

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** They deleted "Not agreed." on one clause, and wrote it on another a day later. Nothing was recorded.

**Cause.** A comment was known by its author and its words alone.

**Fix.** It is another comment if both its date and its paragraph differ.

**Options that lost.** The date alone would double comments, since editors shift dates. The place alone would double those on a clause that has moved.

**Cost.** None.

**Test.** `TestTheSameWordsOnAnotherClauseAndDayAreAnotherComment`.
