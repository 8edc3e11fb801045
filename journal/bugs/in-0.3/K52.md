# K52: the cluster's authority can vouch for any site (open)

## How it showed
The documents gave it as a limit. Its name in the known issues is `authority-1`.

## Cause
Its certificate has no name constraints.

## Why it is open
Constraints are fixed when the authority is made, and a node may be added later under any name or address. Each such node would need a new `ca.pem` at every client. Browsers can be given a `public.pem` instead.

The other part of this item was no bug: no log of ours has a request's URL, and so none has an `?access_token=`. An independent check agreed. A proxy's log can still have it, as the page on security says.

## Tests
`TestBugTheAuthorityCanVouchForAnySite`, `TestACredentialInAURLIsInNoLog`.
