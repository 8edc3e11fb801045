# security-new-3: a credential that was made and revoked during a cut could `override`

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
The two sites that knew of the revocation then lost a node and a disk. The third took the credential, since it was newer than its list.

## Cause
That showed only that the credential was made during the cut, in which the others could go on confirming revocations.

## Fix
They could do so only until one of them restarted: one that has kept running passes on what it has. So the credential must also be newer than the start of every node that answers, and some other site must answer.

## Tests
`TestCredentialMadeAndRevokedDuringACutCannotOverride` is the reproduction. `TestListIsInDoubtUntilTheLastStartOfANodeThatItHears`.

## Cost
The operator must make the credential after starting the nodes. A secure node that hears no other site answers `override` and `retire` with 503.
An answer to a comparison says how long its sender has run. The rule still believes a credential's date, so one from a fast clock passes for newer than it is.
