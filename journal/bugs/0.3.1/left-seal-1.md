# left-seal-1: the model loses an edit between two machines

**Open, with no marked test.** Found by a suite of F9. No fix was tried.

## How it showed
In the model, an edit can be lost if a site goes back and forth between two machines that keep their seals, while a second is wiped and the third was retired. `make model` fails on that. It has not been staged in the real code. Wipe a machine that a site has left.

## Cause
Not traced. It is walk 1649268788937 of `TestRandomWalksWithSeals`: a view of A4 and B5 would start without a committed entry.
