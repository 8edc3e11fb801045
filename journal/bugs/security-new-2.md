# security-new-2: `revoke --name` missed an unused credential from a fast clock (open in part)

## How it showed
A credential was dated an hour ahead, and no node had been shown it. It worked after its name was revoked.

## Cause
A name is revoked up to a time, and only the credential says when it was made.

## Fix
- A node refuses a credential of a revoked name for as long as it is dated in the future. Those from single sign-on are left out, since a node has seen each of them.
- `quillmesh revoke --name` reads the register beside `--ca`, and revokes by ID whatever that dates after the revocation.

## Tests
`TestRevocationByNameRefusesAnUnusedCredentialFromAFastClock` is the reproduction. `TestRevokeFindsInTheRegisterWhatAFastClockDatedLater`.

## Cost
A new credential for a revoked name does not work until the node's clock reaches its date.

## Tried and failed
Without the register, such a credential works once its date has come (`TestBugUnusedCredentialFromAFastClockWorksOnceItsDateHasCome`). It is then the same, byte for byte, as one that was rightly made at that moment.
No node can refuse the one and take the other, unless a name is revoked for ever, or issuing needs the cluster.
