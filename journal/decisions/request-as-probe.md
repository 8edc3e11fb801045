# A request's votes are its probe

Status: stands.

## The problem

An `if_unchanged` edit, an accept and a settlement are checked against every edit that was acknowledged before they were sent. Their site made sure of that with a probe, before it logged the request.
That was a whole round trip before the one that the decision needs, and two more messages each way for every request.

## Options

| | verdict |
| --- | --- |
| The request carries its site's votes | Works, but changes the entry, and leaves the decider's own requests with a probe. |
| A lease: the outer sites acknowledge on each other's votes only after 200 ms | One round trip at the decider too, but safety would rest on the rate of clocks. |
| **Any other site's vote for the request is the probe's answer** | Chosen. Votes are sent anyway, so nothing new is stored or sent, and one rule serves all three sites. |

The decider's own requests take two round trips: one for the vote, and one for the decision. A probe and an [early decision](deciding-site.md#one-round-trip-at-the-decider) took two as well, so early decisions have gone.

Each request waits by itself. A single wait for the document would never end under load, since there is always a newer request.
The decider goes by its own vote as of the request's arrival, since a later one has entries that it cannot apply yet.

## Checks

- `model/requests` has one edit and one request in any two logs, with snapshots: 868,736 states. Each of nine weakenings has a counterexample. With reports from both other sites and a queue for each, 47.8 million states passed too.
- `TestARequestWaitsForWhatItsSiteHadVotedFor` has a request overtake an edit: in the log, before the term, and in a snapshot. A scripted run of the simulator does so on three replicas.
  A test on real nodes passed even without the wait, so it is not kept.
- Each rule has a mutant. The simulator's usual seeds do not notice when the wait is taken out, but the tests of `service`, `decider` and `freshness` kill all nine.

## Where the time goes

On virtual time, with every site typing, in ms above each site's floor:

| | Varnholm | Kestrel Bay, which decides | Northmoor |
| --- | --- | --- | --- |
| median | 7 | 81 | 10 |
| worst of 20 | 11 | 83 | 16 |

Under Day, on a noisy machine, the medians went from 370, 195 and 439 to 22, 104 and 24. That includes showing an edit after one trip; this change was not timed by itself.

A request whose words an accepted rival is about to change waits until that is merged, for up to one more round trip. Day aims one task in twenty at another's words, so we take that for its p99.
Settlements had a worse tail: a document had only one in flight, so each further one waited a round trip. Now only those whose conflicts may be one wait for each other.
