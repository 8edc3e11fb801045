# K28: a crowd of TLS handshakes let nobody in

**Fixed.** Known from the project's own documents and journal.

## How it showed
One slow moment had clients dial by the thousand. [Nothing was acknowledged for up to 20 s](../../measurements/timed-returns.md), and links flapped.

## Causes
Hellos waited in one queue, and nothing reads a connection meanwhile. So the node came to shake hands only with those who had hung up.
On a small node the one slot is the whole machine, and the goroutine that is given it runs next. So handshakes followed each other while the links waited.

## Fix
Once a queue is a second old its newest hello goes first, and one that has waited 10 s is closed. After 10 ms of handshakes, all else that waits for a core gets one.

## Figures
`bench overload` with TLS, offering 35,000 or 40,000 single edits a second to nodes of one core. It dials up to 6,600 connections to each. One run each, on a noisy machine:

| | acknowledged a second | 503s as `cut_off` or `behind` | typists' keys taken |
| --- | --- | --- | --- |
| before admission | 5,490 | not noted | 48% |
| admission, and the newest first | 5,130 | 8,180 | 70% |
| and yielding before each handshake | 4,263 | 3,195 | 72% |
| or after 4 ms of them | 5,655 | 0 | 79% |
| or after 10 ms, as now | 6,055 | 0 | 79% |

## Cost
While no core is free, new connections get in more slowly, and the crowd lasts longer. The typists in those runs share the crowd's address, and lose the keys for which they must dial.

## Tests
`TestACrowdOfHandshakesCostsOnlyTheExcess`. No test shows the yielding.
