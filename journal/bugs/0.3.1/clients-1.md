# clients-1: a call that a rate limit turned away cost its whole hold

Found by a tester of the clients.

## How it showed
A Responses stream opened with `response.created`, and then told of a rate limit. It cost 66,094 tokens, so 227 such calls used up a day's pool.

## Cause
A refusal was free only as a stream's first event, and only if the error lay at the event's top.

## Fix
In `price` ([disks-5](disks-5.md)), a refusal is free unless output or reasoning has begun. `failureIn` finds the error in any of its three places, in a stream or in a whole answer.
The codes are those that the providers give to too long a request, a 429 or a 529. Any other error stays unknown.

The first fix also took any `invalid_request_error` for a refusal. A tester showed that one provider sends that after its model has written a bad tool call (again-7). The same tester found two more codes for a rate limit, and a stream that gives its error after `response.failed` (again-8).

## Cost
Reasoning that shows nothing, and is followed by one of those codes, goes uncharged. [The earlier choice](../../decisions/gateway-responses.md) went the other way for that reason, which made the free case unreachable.

## Tests
`TestEveryDialectPricesTheSameCallAlike` and `TestARefusalThatIsNotStreamedIsFreeWhateverItsStatus`.
Two older cases demanded the whole hold after an opening event. They now demand 0, and each has a new neighbour that demands the hold once reasoning has begun.
