# clients-2: Python's watch of a range lacked its own client's edit

Found by a tester of the clients.

## How it showed
The node that took an edit stopped, and the next site was behind. The watch began with the old words.

## Cause
A watch made sure of its node only if it had no version. But any watch can be sent a reset.

## Fix
Each connection makes a fresh read first, if the client has written to that document.

## Cost
One round trip for each connection. Such a watch passes over a cut-off site.

## Tests
`test_a_watch_passes_over_a_site_that_lacks_its_clients_edit`.
