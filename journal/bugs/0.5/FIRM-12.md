# FIRM-12: a retry was audited as a new change

Status: fixed. Found by an independent check.

**How it showed.** After a late retry, the log's last word had a removed person on a team.

**Cause.** A change is recorded before it is made, and an outcome followed only an error.

**Fix.** A repeat of a matter's, filing's, cap's or price's change gets an `outcome` that says so.

**Test.** `TestTheAuditLogHasWhatASearchShowedAndTellsARepeatFromAChange`.

**Cost.** None.
