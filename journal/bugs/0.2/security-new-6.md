# security-new-6: a credential with too late an `--after` outlived a revocation of its name

## How it showed
Found by a tester of the fix of [security-new-2](security-new-2.md), who gave `--after` an hour too late.

## Cause
A node believed a credential about the revocation that it follows.

## The first attempt
`quillmesh revoke --name`, run beside the register, revokes such a credential by its ID. So does any revocation, once a node has been shown it. Both stay, but they missed an unused one that was revoked from elsewhere.

## Fix
Once a name has been revoked, its credential must follow exactly the last revocation. A node that knows only of earlier ones first asks for a fresh list, and answers 503 if it cannot have one.
A name with no revocation is not asked, since there is nothing to outlive.

## Next door
`GET /v1/admin/credentials` went by a credential's date, though nodes do not. It said `revoked: false` of one that was made after a revocation, without `--after`, and had been used at a site that had not yet heard. A tester suspected that.
The list now asks what the nodes ask. A record from an earlier build does not say which kind its credential is, and goes by its date unless it has an `after`.

## Tests
`TestACredentialThatClaimsToFollowALaterRevocationEndsWithThisOne`, `TestANodeThatMayHaveMissedTheRevocationThatACredentialFollowsDoesNotCallItRevoked` and `TestTheListOfCredentialsCallsRevokedJustThoseThatAreRefused`.

## Cost
It falls on a name that has been revoked twice. A site that was cut off between the two answers its new credential with 503 until it heals.
After a restore from a backup of that time, the credential must be made again. So must one whose `--after` was rounded up. The 401 says how.
