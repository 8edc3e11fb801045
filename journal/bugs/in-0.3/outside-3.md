# outside-3: a clause that a field numbers has no label (open)

- **Found by:** a tester, with kinds of file that trouble other products.
- **How it showed:** A paragraph that begins with `AUTONUM` or `LISTNUM` has no label here, though Word shows one.
- **Cause:** Those fields store no result, and labels come only from lists.
- **Fix:** None yet. The import counts them as computed fields, and every export keeps them live, so the file is right in Word.
- **Not taken:** Counting them with the labels. Their levels depend on the headings and lists around them, by rules that could not be checked without Word, and labels decide how references are renumbered.
- **Cost:** None.
- **Test:** `TestBugAClauseThatAFieldNumbersHasALabel`.
