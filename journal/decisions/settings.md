# Settings keep their order

Status: stands.

## The problem

A title, a budget, the pool's limit, a legal hold and an erasure each had an ordering of their own: a rank, a round and a site, a right that sites pass on, "a lift ends the holds that it saw", and "beats all that is concurrent".
None of the five requests had an ID or named what it replaced. So a copy that the network held back was a new change when it arrived, and could lift a hold or erase a document.
Each fix guessed better at whether the client was still there, and each left something open: [late-attempt-1](../bugs/0.2/late-attempt-1.md), [budget-rival-1](../bugs/0.2/budget-rival-1.md), [late-lift-1](../bugs/0.2/late-lift-1.md), [slow-budget-1](../bugs/0.2/slow-budget-1.md) and [late-forward-1](../bugs/0.2/late-forward-1.md).
The fact that they all lacked was what the client had seen. [The protocol](protocol-in-full.md#settings) has the rule that keeps it.

## Who decides

| option | |
| --- | --- |
| Any site logs a change, and the merge picks one | No answer is final until every site has been heard. That is what made a hold wait ten seconds for a silent site. |
| Any site logs a request, and the decider answers it, as for suggestions | It needs a replicated table of open requests, and a request that is stuck in a log comes back to life at the heal. The limit's tokens would have to be gathered at a site where no client waits. |
| **The site takes the decider's role, as for an import** | Chosen. It needs no new state, and nothing is logged for a request that is given up before its turn. |

A change at a site that is not the decider costs a nomination and an appointment before its own entry. The role goes back to the middle site with the next suggestion.
On the standard links, in one run, a title or a hold took 85 to 165 ms at the decider, and 330 to 510 ms elsewhere. A limit took 500 to 750 ms where it had to fetch both rights, and an erasure 2.4 to 2.6 s, with its wait of two.
The limit keeps the pool's own right to adjust it, which midnights need too. A site gathers that right and the tokens first, and only then asks for the role. In the other order, two sites could take the role from each other for ever.

## Where the first answer is kept

| option | |
| --- | --- |
| A table in the shard's checkpoint, for 24 hours | It needs a clock, and a bound. An editor who floods titles would fill it, and a firm that titles a million documents in a day would be refused. |
| A list in each document's record | The same, for each document, and every snapshot carries it. |
| **The dedup records, as for edits** | Chosen. They are on disk, are never forgotten, and already survive refills. |

A dedup record holds no answer, so the answer is made of the request: the new version is the hash of the ID and the content. That also makes it new for each change, and the same at every site.
Only a title's `version` cannot be worked out. So [its dedup record keeps that](../bugs/0.3/title-retry-1.md).

A 412 is not logged: no version comes back, so it repeats itself. A refusal for a legal hold or a low limit would not, and nor would an erasure's 412 once the document is gone. Those are logged, under an ID that depends on the whole request, so the key stays free.

## Requests that name no version

The node reads the version, and goes on only if the client is still connected. If another change comes between, it reads again, so old programs that race see no new error. It does not do so for a lift or an erasure, which get 503.
That read is made by the node that the client talks to. So a request that is passed to a neighbour already names its version, and the claim that late-forward-1 added to the calls between nodes is gone.
A late copy of such a request whose hang-up is lost is, byte for byte, a new request. Nothing can mend that.

Our clients do not read again after a 412. They could, since they have not given up. But the caller decided on what it saw, and should hear that this has changed.

## Budgets beside a slow site

A lower cap cannot bind before the slow site has said what it drew. But a retry is now the same change, and a change to the same caps makes no new version in the pool's book. So paid edits wait for one slow round trip, and no longer for as long as the retries go on.
A higher cap need not wait at all. That was not built.

## Walls, shares and revocations

These must work while a shard is stalled, so they cannot use a decider.

- **A revoked maker's change** ([late-share-1](../bugs/0.2/late-share-1.md)). The node used to check the right and then add the record, and a cut could come between. Making every change a proposal would keep each maker's credential for ever.
  Now the node adds nothing: it asks the other two sites, and each checks the right and adds the record. That is the same one round trip. A request that is lost leaves nothing, and one that is held up is judged on arrival.
  A record can still be hidden if one witness never hears the request and the other is cut off as it adds it, so that all three sites are apart. A list without agreement cannot close that: the asking site cannot know whether the witness acted.
- **Late copies.** A rule is made once and lifted for good, so most are harmless. Three were not: a lift after the rule was asked for again, a share after its ID was ended with 404, and a name's revocation after a later one ([late-revocation-1](../bugs/0.2/late-revocation-1.md)).
  The first and the third name a version, which is a hash of the set of requests so far, and the witness compares it. For the second, our clients' `DELETE` closes the ID.
  Dating a revocation by the client's read was considered. It does not help, since a new credential follows a revocation and not a date.
- **Applying a wall at a site that is cut off** already worked, but ended in 503 after the client's whole timeout. Answering 2xx there would stop every client from going on to another site, so it must be asked for, with `here`.

## Checks

The model (`internal/check/model/settings`) has 2,346 states for three clients, and a counterexample for each of six weakened rules.
The simulator's `TestSettingsKeepTheirOrder` sends up to three copies of each change to any site, up to ten seconds late, under all its faults.
Each of 13 mutants, one for each rule, fails within 20 seeds.
