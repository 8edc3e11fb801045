# security-new-6: a credential with too late an `--after` outlives a revocation of its name (open)

## How it showed
Found by a tester of the fix of [security-new-2](security-new-2.md), who gave `--after` an hour too late.

## Cause
A node believes a credential about the revocation that it follows.

## What is fixed
`quillmesh revoke --name`, run beside the register, revokes such a credential by its ID. So does any revocation, once a node has been shown it.

## Tests
`TestBugACredentialThatClaimsToFollowALaterRevocationOutlivesThisOne`.

## Not yet tried
A node could refuse a credential unless it knows of that very revocation. That would also refuse a good one at a site that is cut off, or after a restore from an older backup.
