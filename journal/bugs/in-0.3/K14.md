# K14: a revert doubles words that were retyped to one side (open)

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** An agent deletes " now" from "Pay now or else". A person types "now " one character further on. Reverting the agent proposes "Pay now now or else".

**Cause.** A trail knows that words are back only if they lie at the very place of the deletion.

**Fix.** None yet. The doubled words are only a suggestion, so a person sees them first. One way is to compare each place together with the kept words up to the next change, as far as the deleted words could slide.

**Test.** `TestBugARevertDoublesWordsThatWereRetypedToOneSide`.
