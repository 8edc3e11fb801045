# audit-hold-limit: a 403 for too many holds was in no audit log

Found by a tester of the operator's tools. The API's page says that any 401 or 403 is recorded.

The node chose by a list of two codes, which lacked `hold_limit`. It now goes by the status. `TestARefusalForTooManyHoldsIsRecordedLikeAnyOther403` shows it.
The cost is those records, within each name's bound on refusals.
