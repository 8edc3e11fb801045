# K51: a wall or a revocation is not confirmed while a shard cannot be written and a host is silent (open)

## How it showed
The documents gave it as a limit. Its name in the known issues is `unconfirmed-1`.

## Cause
A confirmation promises that no shard commits anything more for that person.

## Why it is open
Two hosts of one shard that this node does not hear may hear each other. To confirm would then be false. The change is enforced at every node that has heard of it, and the answer says so.

## Tests
`TestUnfixableARevocationIsNotConfirmedWhileOneShardCannotBeWritten`.
