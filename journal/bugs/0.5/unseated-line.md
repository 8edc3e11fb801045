# A line that nobody touched went to another row

Status: fixed before its release. Found by `TestLaws` in `internal/core/sheet`, at seed 83.

**How it showed.** An edit deleted across several cells. A line behind it, which it had left alone, went to a cell of another row, and nothing was listed.

**Cause.** The reading of lines as whole rows ([TC-1](TC-1.md)) took any rows with the right number of lines, if no words changed column.

**Fix.** A line that is in its old cell with its old words goes only to a place that had those words. Otherwise the rule for lines stands, and the row is judged as any other.

**Test.** `TestLaws`, by "other lines stay". That law now allows one thing: the lines of a row that an edit touches may be listed as `in_row`.

**Cost.** A few more rows are listed where they were guessed.
