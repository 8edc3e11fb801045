# access-9: the list of credentials hid one that was in force

## How it showed
Found by a tester of access. One login had two credentials with different rights, and each site listed only one.

## Cause
They share an ID, and the list was keyed by name and ID.

## Fix
The key also has a hash of the rights. A row of release 0.3 goes when the same credential is recorded again.

## Cost
One that release 0.3 hid is listed once it is next used. After a downgrade, a credential may be listed twice.

## Tests
`TestEachCredentialOfOneLoginIsListedOnce`.
