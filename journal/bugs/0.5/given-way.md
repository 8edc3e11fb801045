# given-way: a change undid an answered removal or restriction

Status: fixed. Found by an independent check, in the fix of [clients-2](clients-2.md).

**How it showed.** A removal from a team raced with a new title. A read in between still had the member, under the ETag that the matter kept afterwards, so a later PUT under If-Match put her back. Likewise a PUT of a title alone lifted a restriction that was under way.

**Cause.** A tentative record that had given way was left out of reads, but the next change replaced it.

**Fix.** A change replaces only what a read would show. Our first fix kept the replacing, and added a special ETag and a wider check. A read and a write that both fell between the slower change's two records passed both, so both are gone.

**Test.** `TestAReadAndWriteBetweenAChangesTwoRecordsDoesNotUndoIt`, `TestNoChangeOfWhatWasReadUndoesAnAnsweredRemoval`, and the model in `identity/latest`. That model had taken "replaced" for "seen", so it could not find this. It now does, at seed 43.

**Cost.** A change that raced, and then got 503 as its site was cut off, can bind at the heal beside a later one. That is listed as a conflict, and the stricter holds: `stranded-race`.

**If that change is a refiling, confirmed shares are lost.** An independent check found this in 4 of 24 documents, and in none before the fix. A share holds only under the very refilings that it was made under, and the heal adds one. We keep the fix, since this fails closed and the old bug opened a matter. Two other rules were weighed, and neither was built or modelled:

- Let a share hold under the deepest of the refilings that bind. Shares that have already ended in stored lists would come back, nodes of 0.4 would disagree, and the refiling that got 503 would still bind.
- Let a change replace what has given way, as before, and have each of the two requests look for the other before it is answered, as a share and a restriction do. That may have neither fault, but changes the protocol, and wants a model first.
