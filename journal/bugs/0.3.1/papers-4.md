# papers-4: rejecting our deleted row does not bring its span back

**Found by** a tester of the fix of [office-11](office-3.md).

**How it shows.** We delete the first of three rows that a cell spans, and send. With all our changes rejected, that cell spans only its own row.

**Cause.** The next row now begins the span, and a turn tracks no change to a cell's properties.

**Fix.** Each cell's place in a span is compared with the one in their wording. A struck cell keeps theirs, and any other that differs gets a tracked change of its properties.

**Cost.** None. If they reject it, the span comes back here only as a notice.

**Test.** `TestRejectingOurChangeOfRowsBringsTheirSpansBack`.
