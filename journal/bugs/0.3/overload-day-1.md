# overload-day-1: too many agents' tasks stop a node from saving

**Open.** `TestBugTooManyAgentsTasksShutOutALightWriter` shows it.

Offered about three times the Day load that it has cores for, a cluster acknowledges almost nothing after 10 to 25 s. [Admission](../../decisions/admission.md) covers edits, and a task begins with a search, a read and a reservation.

**The queue is in the runtime, ahead of every gate.** In a trace, a goroutine waited 0.1 to 1.3 s for a core, while the loop's window was nearly empty. The links' goroutines wait there too, so links go down and views change.
A request that waits holds a connection, so the load dials more, and their handshakes take more cores. It also repeats each refused request for 45 s, and ignores `Retry-After`.

We tried two cures, on nodes of one core each, in one run each. Neither is in the product.

| | offered | what came of it |
| --- | --- | --- |
| Searches and reservations pass the loop's gate | 2,000 edits/s | Nothing was acknowledged from the 11th second. The gate never filled, so it refused nothing. |
| Two searches a core may wait at the back of the runtime's queue, and the others wait for those ([the patch](overload-day-1.patch)) | 1,500 edits/s | 834 a second at 12 s, 277 at 22 s, and 3 at 27 s. The wait for a core still passed 100 ms. |

A cure must probably hold requests and handshakes back before they are read, so that the loop and the links always find a core.
