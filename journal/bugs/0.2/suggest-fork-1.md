# suggest-fork-1: after a reload, typing on made two rival suggestions

## How it showed
Found by an independent check of the clients. Suggest " one", and let it be saved. While no site can save, type " two", reload, and type " three".
The page drew only " one", and then saved both " one two" and " one three". Accepting one made the other outdated.

## Cause
The outbox sent the earlier page's suggestion, but suggest mode knew neither it nor which one it withdraws. So it went on from the shorter one, which the cluster still listed.

## A fix that was undone
The outbox handed each suggestion that it took over to suggest mode, which drew it and went on from it. That mended the case, unless a second tab was open and took it over first. It also brought two new faults:

- A suggestion that had been saved as its page closed, and since rejected, was drawn again for five seconds, and a key there suggested it anew.
- If the shorter suggestion was accepted after the reload, the next words went before it.

## Fix
Once a suggestion has been sent, its ID stands for one body. So every tab that finds it in the browser's storage may send it again, and the answer says what has become of it.
The page draws it and goes on from it until then, and afterwards only if it is pending. A longer one waits behind that question.

A catch-up from its base to the page's version gives its place, which is why a catch-up now takes `at`. If its words have changed, it is left to be listed as outdated.
It is stored with the shorter ones that it grew from, so the acceptance of one of those cuts it down as it would have without the reload.

Revisions under one ID would have needed a new kind of entry, and a rule for an acceptance that crosses a revision.
A key that comes before the catch-up's answer, one request after the page has opened, still starts a suggestion of its own.

## Test
Four in `web/browser/suggesting.test.ts`: the case itself with one tab and with two, and the two faults above.
