# FIRM-7: a search showed words with no record of the document

Status: fixed. Found by an independent check.

**How it showed.** A reader read a whole text through excerpts, and the audit log never named it.

**Cause.** Only the search itself was recorded.

**Fix.** Each hit is recorded as `open`, before the answer goes.

**Test.** `TestTheAuditLogHasWhatASearchShowedAndTellsARepeatFromAChange`.

**Cost.** Up to one record an hour for each reader and document.
