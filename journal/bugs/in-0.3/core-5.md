# core-5: a cut-off site answered 503 to a plain read of a legal hold

## How it showed
Found by a tester of the core. The other settings were given, marked stale.

## Cause
The read was always fresh.

## Fix
It is still fresh whenever the site can be. Otherwise it is marked stale, unless it has `fresh=true`.

## Cost
None. An erasure is checked against the hold where it is decided.

## Tests
`TestACutOffSiteGivesALegalHoldMarkedStale`.
