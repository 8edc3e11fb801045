# made-up-book-1: the pool's decoder took a book that changed in a round trip

## How it showed
A tester ran `FuzzAccount`. It made up a book whose bytes changed when it was written, read and written again.

## Cause
The book was of format 8, so its first takes had to be assumed. Its open date lay within a run that began with date 0. A first take is written as its rewinds alone, and read with its run's first date: that gave day 0, which means none.

No real book is like that. Every op, in format 8 too, gives its date a run of its own before anything else, as does the converter from 0.1, and runs are never joined.

## Fix
The decoder refuses such a book. It costs nothing.

## Test
The fuzzer's input is kept in `internal/core/pool/testdata`, where every `go test` runs it.
