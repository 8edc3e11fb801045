# papers-4: rejecting our deleted row does not bring its span back (open)

**Found by** a tester of the fix of [office-11](office-3.md).

**How it shows.** We delete the first of three rows that a cell spans, and send. With all our changes rejected, that cell spans only its own row.

**Cause.** The next row now begins the span, and a turn tracks no change to a cell's properties.

**Fix.** None was built. That cell needs a tracked change of its properties, and the struck one must keep its own.

**Test.** `TestBugOurDeletedRowNoLongerBeginsItsSpanInATurn`.
