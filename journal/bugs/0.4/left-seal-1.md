# left-seal-1: an acknowledged edit vanished after a site went between two machines

Status: fixed.

## How it showed
First in [the model](../0.3.1/left-seal-1.md), as walk 1649268788937. An independent check then staged it on real processes, 3 times of 3.
An acknowledged edit was gone at all three sites, and two thirds of the pool were spent twice, with no override.

1. C is retired. A moves from machine 1 to machine 2, as the incarnation A4. Only B records that.
2. B is wiped. A goes back to machine 1, and resumes there as A1. C returns, and all three form a view.
3. A1 is dropped for a while. Then B is cut off, and A1 and C acknowledge an edit.
4. C is cut off, and A goes back to machine 2. A4 resumes, and forms a view with B that lacks the edit.

## Cause
A registration keeps the ballot at which it was made. So A4's outranked A1's, though A1 had been in later views.
Step 3 is needed because `wentBack` sees an old disk for as long as B's last view has A.

## The rule
An incarnation is fenced if another site has installed a later view than it has, and registers another incarnation for its site.
That is one condition in `State.replaced`, which the planning of a view and the test for a quorum now call too.

The check that wrote the rule had tried two simpler ones in the model.
To demand that each disk names the other still loses the edit, after a failed view change of three. To compare with the registration's ballot fences a healthy node.

## A fast clock on machine 2
Ballots follow the clock. With machine 2 an hour ahead, A4's view has the highest ballot, and the rule fences the healthy B instead of A4.
No wrong answer came of it, but 45 s after the heal all three sites still gave 503.

We first thought that the rule had caused this, and that A4 need only refuse its seal. That was wrong: with machine 2 rebooted, so that there is no seal, the wait was the same.
In the simulator B then stopped, with "its history was given up". The real fault is in step 2. That view may wind history back, as a restart of two sites may, and yet it began no timeline.
So nothing could tell A4's views from later ones but their ballots.

| option | |
| --- | --- |
| A4 refuses its seal if it would fence a running site | Does nothing for the rebooted machine. |
| Find the dead branch by its registrations: it knows B by an earlier one | The two states are mirror images, so only the third site can choose. That is a second mechanism beside `outvoted`. |
| **Step 2 begins a timeline** | Chosen. Rule 13 then ignores the disk from the dead branch, whatever its ballot, and sets it aside. |

Step 2 is known by a participant that has resumed while pledged to a partner that has started afresh. Without the pledge, A4 could not have joined a view unknown to C.
Each participant works the view out for itself, so beside a node of 0.3 the sites would disagree on the timeline. Each promise therefore says whether its build has the rule, and the rule holds only if all three do.
That needs no new format.

| on real processes, after the heal | the rule alone | with the timeline |
| --- | --- | --- |
| true clocks | all sites have the edit | the same |
| machine 2 an hour fast | 503 at all sites | all sites have the edit |
| the same, and rebooted | 503 at all sites | all sites have the edit |

Machine 2's disk is now kept in `given-up-*`, and not overwritten. It may have edits that only A4 and the wiped B had, which is [known-22](../0.2/known-22.md).

## Cost
A timeline begins when a retired site returns to two voters of which one has crashed and the other rebooted. It already did if both had rebooted.

## What is left
The wait under a fast clock remains if step 2 happens while some site runs 0.3. By reading, it also remains if A4's process is still alive, since only a restarted replica is outvoted.

## Tests
- The scenarios `seal-on-each-of-two-machines`, `seal-on-a-machine-with-a-fast-clock` and `seal-outlives-its-successor`.
  In the last, A4 is only paused. The timeline makes A4 refuse its seal, so only that scenario still needs the rule itself.
- The mutants `seal-outranks-a-later-view` and `seal-forgets-a-view-on-one-timeline`.
- In the model, `TestWalksThatOnceFailed` and `TestASiteGoesBackAndForthBetweenTwoMachines`. That searches 1,613,800 states after step 2's wipe, and without the rule fails within some thousands.
- The model has no timelines and, for two bad disks, only true clocks. So the timeline is checked by the simulator alone.
