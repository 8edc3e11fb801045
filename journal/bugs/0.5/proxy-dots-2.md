# proxy-dots-2: an ID with a step of dots led a proxy to another path

Status: fixed. Found by an independent check.

**How it showed.** Behind a proxy that decodes paths, deciding `ann/../ann/1` decided `ann/1`.

**Cause.** Any printable ID was allowed, and a node cannot always tell that there is a proxy.

**Fix.** `review.CheckNewID` refuses a new ID with an empty, `.` or `..` step. It is asked only once a retry has been ruled out: at the admission of edits, which comments, suggestions and reverts also pass, and for settlements, turns, replies and holds. Stored IDs keep their aliases.

**Test.** `TestNoNewIDHasAStepThatAProxyWouldTakeOut`, and `TestAPlainProgramBehindNginxActsOnTheStoredIDsThatItListed`, in which release 0.4 makes the IDs.

**Cost.** A program that makes such IDs gets 400. Behind a proxy that leaves no trace, an ID that was stored earlier can still mislead a program that is not one of our clients.
