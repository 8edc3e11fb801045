# clients-6: Go's pooled edits lost the name of the cap

Status: fixed. Found by an independent check.

**How it showed.** Of 40 refusals by a cap, 32 had an empty `Error.Cap`.

**Cause.** A batch's result had no such field.

**Fix.** It has.

**Test.** The tests of `client/batch_test.go`.

**Cost.** None.
