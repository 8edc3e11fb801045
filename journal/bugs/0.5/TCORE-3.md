# A share appeared after a restriction had shut its maker out

Status: fixed. Found by an independent check.

**How it showed.** A share got 503 as the network failed, and only one site had it. The other two restricted the matter, and a fresh list had no share. At the heal it appeared, and once the restriction was lifted its holder could read.

**Cause.** A wall or a revocation is followed by a cutoff, which lists what its subjects had made. A matter's change had none.

**Fix.** The second record of a restricted matter's change lists the matter's shares. A share stands only if the deepest such list has it, or if it was made in view of that change. A share that a restricted change has overtaken gets 503, and its retry is judged afresh.
A cutoff of the usual kind would have cost each change another round trip, and kept a record in memory for each of 100,000 matters. This keeps two numbers for each.

**Test.** `TestAShareThatOnlyACutOffApproverHasDoesNotAppearAfterARestriction`, the seeded `TestAShareIsConfirmedOrLeftOutOnceARestrictionShutsItsMakerOut`, and two tests of shares that race with a change. Each of the rule's four parts was taken out, and fails one.

**Cost.** Such a change has 8 bytes for each of the matter's shares, and makes one pass over all shares. A member's share that races with it may need a retry. It takes effect with format 14.

**Left.** If the restriction itself races with another change of the matter, a share that was made between the two may count as made in view of both. The end of a share that was stranded likewise can still appear, which only takes a right away.
