# A row that was written behind a table became paragraphs

Status: fixed. Found by an independent check.

**How it showed.** A plain edit inserted a row's lines behind a table's last row. They were signed below the table.

**Cause.** One offset is both the start of a further row and that of the next paragraph. Only a table's start had a rule for that.

**Fix.** New lines there are listed as `in_row` if they would just fill rows, and at least two have words.

**Test.** `TestARowThatIsInsertedBehindATableIsARowOrIsListed`. The law of tables now draws rows behind the last too.

**Cost.** Two new paragraphs behind a table of two columns are listed too. `add_paragraphs` avoids that.
