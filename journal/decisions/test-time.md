# How long the tests take

Status: partly replaced: its stages, by [one queue](test-queue.md).

`make test` must take well under ten minutes on 32 cores, and pass on two. It took eight and a half before reviewing, spend and Word files added their tests.
On a crowded machine, the race detector's pass over the packages that start no cluster then took 379 s by itself, and 31 minutes of CPU.

- **The detector runs only where goroutines meet.** The core and the simulator have one goroutine each. The text's random histories keep it for their readers, and a few of the simulator's seeds for what replicas might share.
- **Three packages start clusters at once**, slowest first, beside the browser's tests. They ran one at a time. (It is [now two](../measurements/changed-fault-tests.md#changed-while-the-bugs-were-fixed), after the browser's.) The limit of 20,000 file descriptors is each process's own, so it did not forbid that.
- **Computing and clusters still take turns.** A starved cluster loses its links, which fails tests for no fault of the system's.
- **The numbers follow the cores.** On two there is one cluster at a time, where there were twelve.

| fresh clone, 32 cores | computing | clusters and browsers | all |
| --- | --- | --- | --- |
| load average 60 to 235 | 249 s | 313 s | 562 s |
| load average 40 to 110 | 142 s | 200 s | 342 s |

On two cores we ran only the second half, in six parts, each on its own pair of a busy machine's cores. They took 33 minutes in all. The whole takes about 77 minutes of CPU on a crowded machine.
Two tests failed there, and were mended: see [the changed tests](../measurements/changed-fault-tests.md#changed-by-that-reader-and-not-yet-read-by-another).

**A flake was a real bug.** After signing in again, a page could get a late 401 for its old credential, and open a second sign-in that never closed and took the keyboard.
That happened in 2 of 17 runs on a busy machine, and in none of 40 once the client repeated such a request with the new credential.
