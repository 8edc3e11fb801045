# clients-8: a watch whose callback threw starved its client

Found by a tester of the clients.

## How it showed
The client changed site 300 times in 11 s, never showed the error, and a read of another document timed out.

## Cause
The program's own code ran within an attempt, where any error counts as the node's.

## Fix
Callbacks and the encoding of a body run through `own`, and their errors end the call.

## Cost
A program that threw in order to reconnect must now watch again.

## Tests
"a mistake in the program's own code ends its call, and moves to no other site".
