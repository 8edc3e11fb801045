# connectors-9: Anthropic's tool runner gets 400

Found by a second tester of the clients.

## How it showed
With its defaults it sends the field `thread`, which its caller never wrote.

## Cause
The provider then keeps the conversation, so a call's input has no bound.

## Fix
The refusal is right, as it is for the stored context of Responses: promise 10 needs the bound. The error and the manual now name the remedy, `thread: false`.

## Cost
None.

## Tests
None. It is no bug in the gateway, and an independent check agreed.
