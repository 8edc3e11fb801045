# operator-12: a revoked administrator overrode, and undid the revocation

Found by an independent check of f9f5be0.

Also known-36.

## How it showed
A node that had missed the revocation, beside an empty disk, took `override` from the revoked credential, because that was under 15 minutes old.

## Cause
The age of a credential says nothing of whether it is older than what the node has missed. A node that had kept running, cut off, did not ask for a new one at all.

## Fix
Unless its list is current, a node takes `retire` and `override` only with a credential made after the list was last known to be whole, or after the node's start. An empty disk does not make a list current.

## Tests
`TestRevokedAdministratorCannotOverride`, `TestEmptyDiskDoesNotMakeAnOldListCurrent`.

## Cost
Most overrides now need a new credential, which the refusal explains. A credential that was both made and revoked while the node was out of touch still passes for 15 minutes: the node has no way to know.

## Independent check
The replacement test is stricter than the reproduction. The case under Cost was real: see [security-new-3](security-new-3.md).
