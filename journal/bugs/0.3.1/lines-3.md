# lines-3: two running sites refused edits when their relay was lost

Found by a tester of [K33](K33.md)'s fix, which caused it.

## How it showed
A link with a round trip of 1.2 s went by the third site. When that stopped, both others gave 503 for up to 2 s.

## Cause
The first answer by the direct link takes a round trip, and a site counts as down after a silence of 1.2 s.

## Fix
When messages leave a relay for a link that works but lags, a site that is still heard stays so until that answer is overdue.

## Cost
If it dies at just that moment, that is noticed up to a round trip later.

## Test
`TestASiteIsHeardUntilItsLongerRouteCouldHaveBroughtAnAnswer` holds the rule. The way from the link to it was tried only with the tester's script.
