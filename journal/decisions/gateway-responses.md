# Responses with a hard bound

Status: stands.

An independent trial found that the usual first call of an OpenAI agent, `responses.create`, got 404, as did counting tokens. We read the types in both providers' SDKs. No real provider was called.

## Input that the provider keeps

The bound on input is the request's length. Responses can name input that is not in the request: an earlier response, a conversation, a stored prompt, or any item by its ID. An item's `type` is optional, so `{"id": "msg_1"}` is such a name.

| option | |
| --- | --- |
| hold the model's window, up to 1,000,000 tokens | 15 calls would hold the whole default pool |
| remember each response's total, and allow `previous_response_id` | the provider must then store the contract, where erasing cannot reach it. All agents share one key, so the record would also have to keep them apart, at every node |
| **allow only items that bring their own words, and send `store: false`** | chosen. An agent sends its conversation again |

Encrypted reasoning is longer than it looks, as Anthropic's thinking is, and shares [its record](gateway-bounds.md#replayed-thinking).

The mode `pro` is refused, since we cannot tell that the cap covers all of its work. We do not know that of the models named `-pro` either, so they need the operator's list.

A stream that fails after `response.created`, with no usage, is charged in full, even if its error is a rate limit. Nothing shows that the model had not begun to reason. [That was later turned round](../bugs/0.3.1/clients-1.md).

## Counting

| option | |
| --- | --- |
| answer with the gateway's own bound | about four times too large for an agent that is fitting a window |
| hold one token, and report none | two entries in the log for each count, and a charge if the node dies |
| **relay it with no hold** | chosen. It costs the pool nothing, so it needs a rate of its own |

The rate, 10 a second for each agent at a node, is a choice and was not measured against a provider's.

## Time

Medians of 21 calls to the stand-in, over links of 40, 80 and 120 ms: a response takes 168 ms, as a chat completion does, and a count 1 to 2 ms. Neither depends on whether the document has one line or 3 MB.
