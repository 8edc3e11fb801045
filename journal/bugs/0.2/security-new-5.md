# security-new-5: nothing warned of the end of the authority, and `--renew` seemed to mend it

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
Real nodes were given certificates, and then an authority, that ended while they ran. Nobody got in: open connections went on, new ones were refused with the reason in the log, and the node would not start.
But for an authority that had ended, the node advised `init --renew`, which made certificates that failed in the same way.

## Cause
The metric of expiry, and renewing, looked only at the node's own certificate.

## Fix
The metric is the earlier of the two ends. In its last 30 days an authority makes no certificates, and says what to do.

## Tests
`TestEndOfTheAuthorityIsReportedAndIsNotRenewedAway`.

## Cost
None. The metric does not cover `public.pem`.
