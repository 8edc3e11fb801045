# Chat completions were stored, and a failed stream cost its whole hold

Status: fixed. Listed as N16 and N17.

## Storing
Responses was always sent `store: false`. Chat completions passed the field on, and so did a count. Setting it everywhere would have broken two kinds of call, both known from others' reports and not tried on a real provider:

- [OpenAI refuses `metadata`](https://github.com/tmc/langchaingo/issues/1484) on a chat completion that is not stored. So a request that asked for both loses both.
- [Gemini's endpoint refuses the field](https://github.com/earendil-works/pi/issues/4891), even as false. Leaving it out for every third party would let a router to OpenAI store by the account's setting. So it is sent, and dropped only if a server other than OpenAI refuses it. The older name of the cap already worked so, and both are now an `addition`.

OpenAI's refusal of `metadata` has the word "store" in it. Behind a router it would have got the field dropped, so a request with `metadata` is never sent without it.
A server that quotes the request in its refusal seems to refuse both additions. An independent check found that `store` was then left out though only the cap was refused. Now it is put back if leaving it out did not help.
`prompt_cache_retention` is still passed on. We take a cache of the model's state for something other than a stored call.

## An error in a stream
An error after 200 was free only if it was among nine codes ([clients-1](../0.3.1/clients-1.md)). `invalid_prompt` cost 64,099 tokens, and nothing as a 400. Each new code would have done the same.

The law is now that, before any output, an error costs what it would with its status. So the list is turned round, and names what is *not* free: errors that follow a model's work, and those that stand for 408, 502 or 504.
The provider that reports a bad tool call as `invalid_request_error` was the reason for the old list. Its code is now named, and is charged with a status too.

Promise 10 holds as far as before: once any output or reasoning has shown, an error costs the whole hold, and a usage is always charged. A server error after reasoning that showed nothing goes uncharged, as it already did with a 500.

An independent check found two errors that this made free, against its own law. A router gives the status that it got as the error's code, and 520 or 524 cost nothing in a stream, but the whole hold as a status. One function now judges both.
And an error was free after Anthropic's `message_delta` had counted output that the stream never showed.

A free failure reaches the agent unchanged. A charged one is followed by our error, which is the one that OpenAI's SDK throws, so it quotes the provider and no longer says to call again.

## Tests
`TestNoCallAsksTheProviderToStoreIt` and `TestAnErrorCostsTheSameInAStreamAsWithItsStatus`. Two older cases demanded the whole hold for a bare `server_error` before any output. One now demands 0 and has a neighbour with output, and the other has a message that shows the model's work.
