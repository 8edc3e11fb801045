# bounds-6: an administrator's flood of revocations delayed everyone's edits

## How it showed
In an independent check, one administrator made 2,884 revocations in 15 s, and a bystander waited 3.1 s. The administrator could still be revoked.

## Cause
Revocations are kept for ever, and had no bound. For each new one, a node built both of its indexes again from the whole list, on the goroutine that reads the link.

## Fix
- There is one index, which grows in place and is read without a lock. The few that are only proposed have a second.
- A revocation's record says who made it, and one name may make 50,000. A bound on all would let one administrator prevent its own.

## Tests
`TestARevocationCopiesNoneOfTheOthers` is the reproduction, now with a verifier too. `TestOneNamesRevocationsAreBoundedAtEveryNodeAndAnotherCanStillRevokeIt`.

## Cost
A record has a new field, which older builds pass on unread. Revocations from before count against nobody. After 50,000, an administrator needs a credential in another name.
At a site that is cut off, each proposal still costs as much as those that are undecided. Such a site takes no edits, and reads do not wait for the list.
