# late-revocation-1: a delayed revocation without `If-Match` ends the name's new credentials (open)

## How it showed
It was left over from [the first fix](../0.2/late-revocation-1.md).

## Cause
As for [late-attempt-1](late-attempt-1.md).

## Why it is open
To require `If-Match` would make every existing script fail to revoke a leaver. That is worse than the bug, which only shuts out.

## Tests
`TestBugALateRevocationThatNamesNoVersionEndsANewCredential`.
