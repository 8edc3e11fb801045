# connectors-3: a TypeScript client that passed its rate livelocked

Found by a second tester of the clients.

## How it showed
Of 200 reads at a rate of 50, about 75 were answered in 40 s, after 14,000 requests.

## Cause
One request's 503 moved the client, which aborted all the others. They were sent again at once.

## Fix
A request that is shed waits for `Retry-After` at the same node. The client moves only if it is shed again.

The first fix stayed for as long as the node answered anything. A tester showed that edits then never left a node with a full disk (again-4).

## Cost
A node that is overloaded throughout is left about a second later.

## Tests
"a node is left only once it has shed a request twice".
