# The main job after the first speed work of 0.4

Three alternate runs of 624dc21e and 7786f4482, on a quiet machine of 32 cores, under one load program. Every check passed in all 24. Times are ms above the floor.
The runs are short, and on new documents, so they flatter both: none lasted long enough to purge. a0fbfdc was not run. Earlier it carried 36,500 to 39,900 of Hot's 50,000, with a p99 of 41 to 59 at 20,000.

| | 624dc21e | now | the aim |
| --- | --- | --- | --- |
| Hot at 50,000, 12 s: acknowledged a second | 26,200, 27,800, 27,000 | **48,200, 45,700, 49,000** | 80,000 |
| the same: p99 | 17,808, 15,937, 16,861 | 1,112, 2,638, 539 | 25 |
| the same: cores | 3.9-4.0 | 6.8-7.0 | |
| Hot at 20,000, 20 s: p99 | 247, 66, 64 | **31, 34, 28** | 15 |
| the same: cores | 3.2-3.4 | 3.5-4.0 | |
| Firm at 25,000 with TLS, one node a site, `--scale 0.1`, 10 s: p50 | 192, 122, 104 | **19, 18, 20** | |
| the same: p99 | 797, 235, 204 | **126, 130, 80** | 25 |
| the same: cores | 4.2-4.5 | 6.1-6.3 | |
| Peak with TLS, 12 s: p99 | 6.0, 7.0, 6.4 | 6.3, 6.9, 5.8 | 5 |
| the same: seen elsewhere, p99 | 10.9, 11.3, 11.0 | 10.1, 10.1, 9.6 | 10 |
| the same: cores | 1.15, 1.15, 1.14 | 1.15, 1.14, 1.06 | half |

The gains come from using more cores. An edit costs no less, and under Firm it costs 45% more. [The twelve machines](where-the-time-goes.md#what-stands-in-the-way), [one machine's tail](firms-tail-on-one-machine.md) and [one busy document](../decisions/one-busy-document.md) say what stands in the way.
