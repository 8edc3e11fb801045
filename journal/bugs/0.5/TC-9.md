# Their swap of columns crossed our new row

Status: fixed. Found by an independent check.

**How it showed.** We added a row while our turn was out. Their reply swapped two columns, and our figures were signed under the wrong headings.

**Cause.** Their change is a suggestion for each row that was sent.

**Fix.** A reply whose headings have another order or number lists each row that we have added since, as `in_row`.

**Test.** `TestOurNewRowIsListedIfTheyChangeTheColumnsWithoutSeeingIt`.

**Cost.** The row stays listed even if their change is rejected. `late-row-1` is open.
