# replication-8: `override SITE` gave up a site that it did not name

Found by an independent check of f9f5be0.

## How it showed
Northmoor was replaced by an empty node while Kestrel Bay was briefly out of reach. `override northmoor` formed a view with Northmoor, and lost an edit that was on Kestrel Bay's good disk.

## Cause
The site's name never reached the replicas, so they gave up whichever site was silent.

## Fix
An override covers only a view that leaves out no site but the named one. If the named site runs and the other is silent, the command gets 400, which names the silent one.

## Tests
`TestAnOverrideGivesUpOnlyTheSiteThatItNames` (the reproduction), and the scenario `override-names-its-site`.

## Cost
Where two sites are lost and an empty node is started at one, the operator must name the other.

## Independent check
The reproduction is unchanged, and passes. The rule was read for a named site that is silent, running or blank, and no way round it was found.
