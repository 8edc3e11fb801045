# spend-13: each site gave a credential its whole bound on holds

Found by an independent check of f9f5be0.

## How it showed
With a bound of 33%, one reservation at each site at once held 990,000 tokens of 1,000,000.

## Cause
A site counted only its own claims, and the holds that it had applied.

## Fix
A site grants up to a third of the bound by its own count (`pool/census.go`). For more it claims the hold, and then asks the other sites' nodes what they keep and have claimed. Of requests that race, the last sees all the others.
The question also takes away those sites' thirds for 15 s, so that they ask in their turn. A site that does not answer counts as having used its third, unless it is down.

## Tests
`TestThreeSitesAtOnceKeepToTheBoundOnHolds` (`internal/check/spending`) is the original reproduction. `TestABurstDoesNotPassTheBoundOnHolds` (`internal/node`) allowed three times the bound, and now allows the bound.
`TestRequestsThatRaceAtThreeSitesKeepToTheBound` (`pool`) draws the order of the steps, and passed 300,000 seeds.

## Cost
Above a third of its bound, a credential's reservations and model calls take a round trip to the farthest site more, and at most 0.7 s. That is always so with `--holds` under 3.
While a site is slow, the last third may get 503. Requests that race at several sites may all get 403. Nodes now answer calls from other sites, and the answer about usage has a new form.

A node that is silent is not waited for, since two sites must go on without the third. What it was granting at that moment may therefore pass the bound, and nothing more is granted until the credential is under it again.

## Tried and failed
A site that asks only because it has lost its third did not take the others' away. The drawn test then granted 35 of 30. It now asks a second time if the sum is over a third.

## Independent check
On real processes with a bound of 250,000, one site reserved 50,000 to 240,000 while the third was killed, paused, unable to hear or to send, slow, or cut from that site alone. Two sites that raced across a cut link did not pass the bound.
Every hold within the bound was granted, mostly within 0.4 s, unless the third site was slow. With 0.4 s more on its links, holds above a third took 0.8 s, and those in the last third got 503 for as long as that lasted, which is the cost above.
`verify calls` found nothing in five runs, with one to three nodes a site. It has no security, so it does not reach these bounds.
