# ignored-cap: some servers were sent a cap that they pass over

Found by a reading of the design.

## How it showed
The default cap went out as `max_completion_tokens` alone. Servers such as llama-cpp-python know only `max_tokens` (its issue 1907), so the hold bounded nothing.

## Cause
One API has two names for its cap. Sending both everywhere does not work: OpenAI refuses that (langchain-ai/langgraph, issue 5943), and a router may lead there.

## Fix
Any provider but OpenAI gets both. If it refuses with a 400 that speaks of the newer name, it knows that name, and is asked again with it alone. No setting is needed.

## Cost
One more free request for each call, at a router that refuses both names.

## Left
A provider that obeys neither name is still called. Its excess is an overrun. No real provider was tried.

## Test
`TestEachKindOfServerIsSentACapThatItObeys`.
