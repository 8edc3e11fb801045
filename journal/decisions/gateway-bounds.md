# What the gateway assumed of providers

Status: stands.

An independent check read the providers' specifications against the gateway, with stand-ins and their SDKs. It found no overrun, but three guesses under the bound on input, and four wrong charges. No real provider was called, then or now.

## Replayed thinking

Anthropic bills a replayed block at its hidden length. We held its bytes, which rests on the signature being as long as the thinking.

| option | hold for a second turn whose first wrote 2,000 tokens | |
| --- | --- | --- |
| the bytes | the request | not a bound |
| the model's window, from an operator's table | 200,000 to 1,000,000 | 15 to 75 such calls would hold the whole default pool |
| ask `count_tokens` | the request | an estimate, and the provider sees the document before any hold |
| sign the call's cap into the signature | the first call's cap | works at any node, but changes the provider's answer, and the conversation then works only here |
| **remember each signature's output** | 2,000 more; 128,000 at another node or after a restart | chosen |

The node had the fact, and threw it away. Only the fallback rests on published figures, which must follow the providers' largest output and window.

## The preamble, and models that search

Newer Anthropic models think unasked, so its 1,024 tokens are now always held.

`gpt-4o:online` passed a check for `-search`. No rule about names can be sure. Requiring a list from everyone would have stopped every cluster at its upgrade, though the two providers' own names are plain.
So plain names pass, a router's forms need the list, and a list, once given, is all that passes. We first refused those forms on loopback too. That stopped our own checker, which names each call's model like an ID, as it would stop a local server's `llama3:8b`.
A router on loopback is the operator's own, so there only names that say they search are refused. A third party's plain name for a model that searches still passes without one.

## Charges

- An overload as a stream's first event cost 64,106 tokens, and nothing as a 529. It is now free. Other first errors are not: OpenAI streams nothing while it reasons.
- One broken call cost 48,276 for a hold of 16,092, by the SDK's retries. Every charged error now says not to retry.
- Some 400s come after the model has worked. Charging every 400, or every slow one, would charge plain mistakes, which must be free. So those with a usage, and the two wordings that are known, are charged. A new wording is free until it is added.
- The default cap can be spent on reasoning alone. Any larger default is another guess, passes some models' limits, and gives 429 under small budgets. So it stays, and that case is an error that names the cure.

## Proxies

A default nginx ends a silent call after 60 s. Streams now carry comments. For other calls we weighed two ways, and took neither:

- Send 200 and then spaces. A later failure then has no status, and no header to stop the retries, which is worse for everyone without a proxy.
- Join a retry to the call that is still running. That works only at the same node, and a retry of a call that hangs would hang too.

So the guide gives the proxy's setting.

## A second pass

The rule this time: where a bound is not sure, hold more or refuse.

- **A third party's plain names** now need the list. That stops those clusters' calls at the upgrade until it is given, with an error that says how.
- **OpenAI's API** had only 16 tokens for what a service puts before a request. It now has 1,024 too, except on loopback, where the service is the operator's own.
- **A tool call's fields** were not checked, and some providers of that API seal thinking in one. Refusing it would end their use of tools, so it is held like an unknown seal.
- **OpenAI's 500 "The model produced invalid content"** was free, though the model had worked. It is charged. Whether it is billed is unconfirmed. An unknown wording stays free, since a refusal must be.
- **The default cap** can be spent on thinking at Anthropic too, and is the same error there.
- **A retry after a proxy's 504** is refused while the call that was given up still runs at that node. Unlike joining it, that cannot hang. It needs the SDKs' `X-Stainless-Retry-Count`, so a call that is made again on purpose passes.
