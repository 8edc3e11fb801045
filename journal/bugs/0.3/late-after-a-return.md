# late-after-a-return: a site was dropped just after it had rejoined

## How it showed
In three runs on 32 quiet cores, the healthy sites' acknowledgements stopped for 683, 18 and 379 ms. At 7c3e0590 the longest gaps were 17, 62 and 18.

    quillmesh-lab bench catch-up --secure --fault wipe --behind 100000 --bandwidth 5000000 --warm-up 2s --duration 2s

## Cause
We first suspected the view change that takes the site back. A trace of a gap of 641 ms showed that it cost nothing.
Half a second later the site's answers were overdue for about 100 ms, probably behind the queue with which [each copy begins](../../decisions/paced-copies.md#what-is-not-met). It still had the arrears of its outage, so one gap of 240 ms made it missed.
One site proposed to drop it. The other heard it again by then, and refused. The proposer had promised, so it could not write until a second view change, of all three, had ended.

In the simulator, either of two rules was enough for that proposal.
- A missed site was dropped at once if watchers waited for its marks. That was new.
- It was dropped at once if it had 10 s of arrears, as any site has that restarts after 10 s.

## Fix
Watchers hasten only the drop of a site that is Down. Arrears count only against a site that is unsteady, which takes a second outage.

## Tests
`TestASiteThatIsLateAfterItsReturnDelaysNoEditAtTheOthers`. With either rule as it was, an edit waits up to 490 ms beyond the round trip. Now none waits 20.

## Cost
While a member answers but does no work, the others may show each other's edits a round trip late, for 10 to 15 s.
A site that restarts after a long outage, and stops again within 1.2 s, is dropped no sooner than after any other failure.

## A return amid the drop
`return-amid-drop-1`: a site could still come back while a drop was under way. Either the partner refused the drop, as above, or it promised the return before the view of two was open, and so could not speculate.
In the simulator, with watchers, a silence of 1.26 to 1.36 s delayed one site's edits by 500 ms, and one of up to 1.58 s delayed both by 60 to 150.

Now the drop finishes first. A partner does not refuse for a site that it has itself missed within the last timeout, and the dropped site waits, for up to a timeout, until the view of two is open.
The model already lets any site propose at any moment, and promise to any proposal that the rules allow, so it covers both as it is.

`TestAReturnAmidItsDropDelaysNoEditAtTheOthers` allows an edit 20 ms. Each rule also has a test in `view`, and a mutant.
The cost is that a dropped site proposes up to 0.9 s later if the other two cannot open their view. So in the scenario `bug-forgotten-votes` it has not yet promised. That scenario still catches its mutant.

## On real nodes
With both fixes, three runs of the command above on eight cores had longest gaps of 44, 45 and 40 ms. The healthy sites' p99 above the floor still rose, from 7-14 ms to 26-41.
