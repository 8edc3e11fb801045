# given-way: a change undid an answered removal or restriction

Status: fixed. Found by an independent check, in the fix of [clients-2](clients-2.md).

**How it showed.** A removal from a team raced with a new title. A read in between still had the member, under the ETag that the matter kept afterwards, so a later PUT under If-Match put her back. Likewise a PUT of a title alone lifted a restriction that was under way.

**Cause.** A tentative record that had given way was left out of reads, but the next change replaced it.

**Fix.** A change replaces only what a read would show. Our first fix kept the replacing, and added a special ETag and a wider check. A read and a write that both fell between the slower change's two records passed both, so both are gone.

**Test.** `TestAReadAndWriteBetweenAChangesTwoRecordsDoesNotUndoIt`, `TestNoChangeOfWhatWasReadUndoesAnAnsweredRemoval`, and the model in `identity/latest`. That model had taken "replaced" for "seen", so it could not find this. It now does, at seed 43.

**Cost.** A change that raced, and then got 503 as its site was cut off, can bind at the heal beside a later one. That is listed as a conflict, and the stricter holds: `stranded-race`.
