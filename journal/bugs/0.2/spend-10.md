# spend-10: a field in another case passed the gateway's bound

Found by an independent check of f9f5be0.

## How it showed
A message with `"content":[]` and `"Content":[100 images]` was passed on. A provider that ignores case billed 100,011 tokens against a limit of 10,000.

## Cause
Only a request's top-level names were checked against a list.

## Fix
Messages, their parts and tools have lists too, and any other name that is not null gets 400. Below those, as in a tool's schema or a call's arguments, names are the agent's own text, and are counted by their bytes.

## Tests
`TestAFieldInAnotherCaseSmugglesNoImagesPastTheBound` (`internal/check/spending`), and seven more cases in `gateway/bound_test.go`.

## Cost
A field that a provider adds is refused until it is listed. The lists were not tried on a real provider.

## Found by an independent check
The lists lacked three names that the SDKs' own types have: `toolset_name`, a tool result's `status`, and `prompt_cache_breakpoint`. So an answer that was echoed back could get 400. They are now listed (`TestWhatTheSDKsSendIsPassed`).
