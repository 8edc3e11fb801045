# spend-14: the provider's key leaked across the cut of a long error

Found by an independent check of f9f5be0.

## How it showed
A provider's error quoted the request and then the key. The agent padded its request until the cut at 32 KB fell before the key's last character, and got the rest.

## Cause
The body was cut first, and searched for the whole key afterwards.

## Fix
An error that is cut, or breaks off, loses a key's length more at its end, after whole keys have been taken out.

## Tests
`TestTheProvidersKeyDoesNotLeakAcrossTheCutOfAnError` (`internal/check/spending`).

## Cost
None.

## Independent check
The original reproductions pass, and the tests that replace them differ only in names and comments. A reading of the fix found no way past it.
