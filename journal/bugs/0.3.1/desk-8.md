# desk-8: a provider's key that is a word was taken out of the model's words

Found by a tester, with a provider's SDK on real nodes. 0.3 has it too.

## How it showed
With the key `anything`, "Notwithstanding anything" lost that word.

## Cause
The key was replaced in all that came back.

## Fix
A key of only letters is left in a successful answer. It is still taken out of errors and headers. A model never sees the key.
A tester found the key in an error event of a stream (aims-2). Events are now judged one by one.

## Cost
A server that repeats such a key within a successful answer shows it.

## Tests
`TestAKeyThatIsAWordStaysInTheModelsWords`.
