# connectors-4: `suggestions` hid what accepting would do

Found by a second tester of the clients.

## How it showed
A deletion of "not " from our tracked words was listed as "" becoming "". A note that was added or removed, and a link that was sent elsewhere, showed nothing.

## Cause
The command printed only patches. The API gave no words for a note that is removed.

## Fix
It prints every part of a suggestion, and says if that is cut short. The API gives those words.

## Cost
None.

## Tests
`TestAListShowsAllThatTheNextCommandWouldDo`.
