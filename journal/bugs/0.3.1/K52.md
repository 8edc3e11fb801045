# K52: the cluster's authority could vouch for any site

The documents gave it as a limit.

## How it showed
A certificate for `bank.example`, signed with `ca.key`, was good to whoever trusted `ca.pem`.

## Cause
The authority's certificate had no name constraints.

## Fix
It lists the cluster's hosts and addresses, and is only for TLS. When a node gets a new one, `init` signs it again with the same key and name. Nodes ignore the list, so none needs a new copy first. `init --renew` gives an older authority its list.

The other part of this item was no bug: no log of ours has a request's URL, and so none has an `?access_token=`. An independent check agreed.

## Cost
A client needs the new `ca.pem` to reach a node at a new name or address.

## Tests
`TestTheAuthorityVouchesOnlyForItsOwnHosts` and its neighbours, `TestACredentialInAURLIsInNoLog`.

A tester of the fix found that a host name with a final dot made `init` fail (rivals-5). The dot is now left out of certificates.
