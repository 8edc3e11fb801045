# access-4: the holder of an expired credential was called anonymous

## How it showed
Found by a tester of access. `audit --who` missed a leaver's attempts.

## Cause
A node knew the names only of tokens that it had seen while they were valid.

## Fix
The name is read from any token whose signature is good.

## Cost
A second check of the signature for a token that is refused.

## Tests
`TestAnExpiredCredentialIsRefusedInItsHoldersName`.
