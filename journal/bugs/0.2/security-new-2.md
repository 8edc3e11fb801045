# security-new-2: `revoke --name` missed an unused credential from a fast clock

## How it showed
A credential was dated an hour ahead, and no node had been shown it. It worked after its name was revoked. An independent check of the fix of [operator-13](operator-13.md) found it.

## Cause
A name is revoked up to a time, and only the credential says when it was made.

## Fix
The authority's clock no longer counts. A credential says which revocation of its name it follows (`after_ms`), and any later one ends it. One that was made before a revocation cannot know of it.
- `quillmesh revoke --name` notes the time beside the register, and `quillmesh credential` reads it there. If the name was revoked elsewhere, the operator gives `--after` once. The 401 says with what.
- A revocation that a slower clock dates before an earlier one is made again, later than that, before it is confirmed.

## Tests
`TestUnusedCredentialFromAFastClockStaysRevokedOnceItsDateHasCome` is the reproduction. `TestNameThatWasRevokedWorksAgainByACredentialThatFollowsThat`, `TestARevokedNameIsGivenANewCredential`.

## Cost
A new credential for a name that was revoked by the API, from another machine, or before the upgrade, is refused unless it was made with `--after`.
That cannot be avoided: without it the new credential is, byte for byte, what a fast clock would have made before the revocation.

A credential from an earlier build has no such claim, and goes by its date. To escape, it must be unused, and dated after a revocation that is made after the upgrade.

## The first attempt
A node refused a credential of a revoked name while it was dated in the future, and `revoke --name` revoked by ID what the register dated later. Away from the register, the credential worked once its date had come.
Both rules stay, for the credentials of earlier builds.

## What the fix brought in
A tester of the fix gave `--after` an hour too late. That name's next credentials then outlived `revoke --name`. The register now has each one's `after`, and the command revokes by ID those that claim too late a one (`TestARevokedNameIsGivenANewCredential`).
After such a slip, a revocation that is made away from the register still misses a credential that no node has been shown.
