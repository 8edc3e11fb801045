# clients-2: a change that was given up undid a later one

Status: fixed. Found by an independent check.

**How it showed.** A mistaken price reached one site, and the command gave up. The right price was then set, and answered. When the third site healed, calls were billed at the mistaken one. Caps, matters and filings did the same.

**Cause.** The later change knew nothing of the first, so the two looked like a race, and the stricter held.

**Fix.** See [the decision](../../decisions/tentative-settings.md).

**Test.** `TestNoRequestBindsOnceALaterOneIsAnswered` is the model. `TestAChangeThatWasGivenUpNeverUndoesALaterOne` fails the network at each moment of a request, for each kind of setting.

**Cost.** One more round trip for each change, and two records for each on the disk. It needs format 14.
