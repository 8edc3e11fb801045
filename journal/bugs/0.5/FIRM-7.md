# FIRM-7: a search showed words with no record of the document

Status: fixed. Found by an independent check.

**How it showed.** A reader read a whole text through excerpts, and the audit log never named it.

**Cause.** Only the search itself was recorded.

**Fix.** A search's record names the documents that it shows, and the log's filter `doc` finds it. An `open` for each was tried first, but a search is promised to leave one record.

**Test.** `TestTheAuditLogHasWhatASearchShowedAndTellsARepeatFromAChange`.

**Cost.** A longer record. Beyond a burst of 10,000, one name's searches are only counted, as before.
