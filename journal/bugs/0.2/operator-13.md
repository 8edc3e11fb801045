# operator-13: three ways past a revocation

Found by an independent check of f9f5be0.

Also security-19 and known-37.

## How it showed
1. A credential from a clock that is ahead went on working after `revoke --name`.
2. A node of a group that started beside nodes with old lists took those for complete.
3. After `init --revoke`, the commands sent their credential to a server with the revoked keys.

## Cause
1. A name was revoked up to the revoking node's time, and compared with the issuer's.
2. See [security-3](security-3.md).
3. Only nodes read `revoked.pem`.

## Fix
1. The node also revokes, by ID, each credential of that name that the audit log says has been shown, and that claims to be newer. And at each node a credential is as old as its first use there, at the latest.
   Refusing a credential from the future would only have put the fault off, until its time came.
2. The revocation is not confirmed while those nodes can write a shard without it.
3. The commands and `bench` read the `revoked.pem` beside `--ca`. `client.Config` has `VerifyNode` for that.

## Tests
`TestRevocationByNameEndsACredentialFromAFastClock`, `TestRevocationByNameEndsALoginStampedAhead`, `TestRevocationIsNotConfirmedBesideAGroupThatWritesWithoutIt`, `TestCommandsSendNoCredentialToARevokedNode`.

## Cost
A revocation by name reads the list of credentials, while it spreads. A credential from a fast clock that no node has yet been shown is still missed.

## Independent check
The test of the commands fails without the fix. The case under Cost was real: see [security-new-2](security-new-2.md).
