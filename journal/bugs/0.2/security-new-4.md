# security-new-4: a revoked administrator shut others out, from a site that was cut off

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
That site had missed the revocation. It took the administrator's own revocations and walls, and they spread when it healed.

## Cause
A site that is cut off must take those, and a record could never be taken back.

## Fix
A node whose list is not current adds only a proposal, which names its caller (`policy/proposal.go`). That is saved, spread and enforced like the record in it, except by a node that knows the caller to be shut out, which withdraws it for good.
A node whose list is whole up to a later time, and has nothing against the caller, adds the record itself. Every other change of the list checks its caller again just before it is added.

## Tests
`TestRevocationByARevokedAdministratorEndsAtTheHeal` is the reproduction. `TestWhatARevokedAdministratorDidAtACutOffSiteIsUndoneThereToo`, and on virtual time `policy/proposal_test.go`.

## Cost
- The list has two new kinds of record, on disk too. Proposals are not listed.
- A revocation that got 503 at a cut-off site is withdrawn if its maker is shut out before the heal, even for another reason. The node's log says so.
- Until the heal, a revoked administrator can still shut people out of that one site.

## Found by an independent check
- An editor ended a share at a cut-off site and signed out, and the share was back at once: signing out counted as being shut out. It now withdraws only what is dated after it. `TestSigningOutWithdrawsOnlyWhatIsProposedAfterIt`.
  The two dates may be from two clocks, so a stolen credential that has been signed out can end shares at a cut-off site whose clock is behind, for as long as it is behind.
- Each request to end one share added a proposal, which every node keeps for ever, so any editor could grow the list without bound. The first of a credential's equal changes now stands for the rest. `TestRepeatedProposalDoesNotGrowTheList`.
