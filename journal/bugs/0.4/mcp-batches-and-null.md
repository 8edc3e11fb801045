# MCP batches, null, and a certificate that was not counted

Status: fixed. Listed as N18 and N21.

## Batches
The MCP library refuses an unknown method with 400 in plain text, and we passed that on for the whole batch, after its earlier edit had been charged. Missing `params`, and an ID on a notification, did the same.
Such a refusal now becomes that message's own error. Only a refusal of the request's headers is still a 4xx, and that comes at the first message.

We tell the two by the library's words, since it exports neither its methods nor a code. Checking methods ourselves would have copied its table. `TestAnMCPMessageThatIsRefusedGetsItsOwnAnswer` fails if the words change.
One unknown method alone gets 200 with -32601 under the older versions, and the library's own 404 under 2026-07-28.

## Null
The report knew of one route. A test that gives each field of each route as null, and compares the answer with that for no field, found two. Reading the code found a third, whose answer is the same either way.

| field | null meant |
| --- | --- |
| `to` of a replace | 0, so the quotation had no match |
| `ttl_ms` of a reservation | 0, which got 400 |
| `drain` | false: the opposite |

Each handler put a default in its struct, and the decoder made it zero. Pointers would have mended those three. One option of the decoder mends the next too.
A budget's null still removes a cap, and a property's null still removes that.

Tools refused null in their schemas. Allowing it there would have added a type to every argument that each model reads. So nulls are dropped before the library checks them.
The tests are in `internal/front/api/null_test.go`.

## Certificates
The metric of expiry left out `public.pem`, which browsers see. It is now the soonest of the node's chain and all of the operator's.
