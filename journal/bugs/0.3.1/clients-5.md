# clients-5: a TypeScript write that timed out lost its ID

Found by a tester of the clients.

## How it showed
The second try gave "250250", and was charged again.

## Cause
Only a refusal was given the ID. Most methods also take none, so they could not be repeated at all.

## Fix
An abort after an unanswered attempt throws a `GivenUp`, with the name of the reason. That and `Uncertain` have the ID, and a `retry` that sends the very same request. Go's `Send` returns its ID with an error.

Not chosen: reusing the ID for any later call with the same terms. A turn that is sent days later would get the old one.

## Cost
Such an error is no longer the signal's own reason, which is its `cause`.

## Tests
"a write that is given up has its ID, and can be sent again as it was".
