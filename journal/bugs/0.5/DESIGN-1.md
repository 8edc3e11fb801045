# DESIGN-1: one unreadable chunk ended the process

Status: fixed. An independent check of 51d006aa found it, with a text of 18 MB, shelved excerpts, a sweep, deleted chunks and then an image.

**The cause.** A text reports an unreadable chunk by a panic, which `document.Contain` turns into an error about that document. `onCores` started goroutines of its own, which nothing guarded. Seven calls shared it, and three of those decode images.

**The fix.** `onCores` runs on the text's `workers`, which already carried a panic to their caller. No other code in `core` starts a goroutine.

**The tests** are `TestAPanicOnAnotherCoreReachesTheCaller`, and `TestOnlyATextsWorkersStartGoroutinesInCore`, which reads the source.

**The cost.** A caller that has no job left spins for up to 60 µs before it sleeps.
