# clients-4: after a reply was received, its client could list none of its changes

Found by a tester of the clients.

## How it showed
The Go and TypeScript clients moved to a site that was behind, and listed 0 suggestions of 1.

## Cause
A write was remembered only by its version, and a reply's answer has none. Go's creation, import, turn and title were not remembered either.

## Fix
In Go, `call` remembers every request about a document that is no `GET`, unless the request says that it changes nothing. The next read at another node is then fresh, and so is `Find`. In TypeScript, `write` takes an answer with no version in the same way.

A tester found two faults in the first fix. `Find` stayed fresh for ever, and so failed at a cut-off site (again-5). A write with no version made the client forget the one before (again-6). `TestAWriteWithNoVersionAsksNoMoreOfItsOwnNode` shows both.

## Cost
One fresh read after such a write.

## Tests
`TestEveryKindOfWriteIsInTheNextReadAtAnotherSite`, and "a reply that was received is in the next list".
