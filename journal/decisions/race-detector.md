# Tests that starved each other

Status: stands.

**The problem.** Two tests of `internal/node/peer` timed out on a clean checkout, after passing many times: 2 MB had not crossed a loopback link in 30 s, and links went up and down every second.
It looked like a storm of our own lanes. Run again, the package failed again, and took 83 s of user time and **435 s of system time**.

**The cause.** A profile put 55% of the samples in page faults, and 30% in the kernel telling the other 31 cores to forget a page. The race detector reads its shadow of fresh memory before it writes it,
so each page faults twice, and the second fault interrupts every core that the process runs on. Thirty-two tests at once touched 2.7 GB that way, in one address space, and a link that is silent for 750 ms is suspect.

| tried, on 32 busy cores | result |
| --- | --- |
| 32 tests at once, on 2, 4 or 8 threads | all three fail: our guess that fewer threads would do was wrong |
| 4 tests at once | passes in 44 s |
| **8 at once** | passes in 24 s, with 30 s of system time. Four copies side by side pass too, and those two tests take under 10 s of their 30 |

No test's limit, load or seed changed, and a machine of up to eight cores had always run them so. Someone else checked that.

**The lesson.** A test that passes in 24 s of its 30 is already failing. Look at `time`, and not only at the verdict.

## It came back

Eight at once was only less of the same. When the host withheld a quarter of the cores' time, each interruption waited for a core that was not running, and [the package failed again](../bugs/0.2/tests-2.md).
The pages were fresh because the detector maps the shadow of every allocation over about 32 KB anew, and the links allocate little else. `GORACE=clear_shadow_mmap_threshold` makes it write that shadow in place.

| on 32 busy cores | page faults | system time | result |
| --- | --- | --- | --- |
| by default | 2.0 to 2.3 million | 370 to 500 s | fails in 73 to 112 s |
| **with the threshold raised** | 0.8 to 1.1 million | 34 to 50 s | passes in 21 to 28 s, with 8 or 12 tests at once |
| without the detector | 0.2 million | 14 s | passes in 21 s |
