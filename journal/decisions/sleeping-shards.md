# Shards that sleep

Status: stands.

**The problem.** An idle node took 0.094 cores where 0.1 took 0.082, and the target is 0.02. Every answer to a probe stepped all 64 replicas, 1,280 steps a second.
A step cost about 45 µs, nearly all of it waiting for memory, so no single part was worth making faster.

## The options

| option | why not, or why |
| --- | --- |
| The sites agree that a shard is quiet, as CockroachDB quiesces a range | It saves messages, but [one probe already serves all shards](node-probes.md). It would add a state to the protocol, and a way to lose the message that ends it. Not built. |
| Skip each part of a step whose inputs have not changed | Finding that out touches the same memory. Not built. |
| Drop answers that bring no news, and step every 250 ms | [Tried before](node-probes.md#what-an-idle-node-costs). It made freshness and round trips late. |
| **A settled replica takes a repeated answer without a step** | Chosen, in 85be5ce. [The rule](protocol-in-full.md#sleep) is local, and nothing changes between nodes. |

The sleeper's own failure detector still gets every answer, and it sleeps only while all three sites are Up and level. So no timer of a view change runs late.
Its freshness moves on with each repeated answer, and at waking the last two answers go through the usual proof. One event now carries a whole answer to the loop, where each shard had its own.

## Figures

One 8-core virtual machine held the whole cluster. Idle is `quillmesh dev`, and each node's CPU time over 20 s, one run each.

| | 0.1 | before | with sleep |
| --- | --- | --- | --- |
| idle, cores a node | 0.082 | 0.094 | **0.050** |

Later, 649489f took 0.062 and 0.063 against 0.088 twice. On a 32-core machine it took 0.052 in one run against 0.1's 0.062 to 0.069.

At Peak these machines changed more from run to run than the builds differed, so two clusters ran side by side, on each of three machines. Mean cores of the three nodes:

| | | | |
| --- | --- | --- | --- |
| before, and with sleep | 0.66, 0.63 | 0.60, 0.59 | 0.62, 0.59 |
| 0.1, and with sleep | 0.55, 0.61 | 0.54, 0.58 | 0.54, 0.60 |

**Idle is now below 0.1's, and misses its target. Peak is still a tenth above 0.1.** We had expected the steps to be Peak's whole difference, and they were a third of it or less.
Of the remaining 9.6 s in 95, the watchers' own goroutines took about 3.2 ([the shared writer is gone](../measurements/speed-hacks.md)), the merge 1.5, compressing for the timed watcher 1.3, the collector 0.9 and images 0.8.

What remains at idle is waking up: about 300 times a second, for probes in both directions and a dozen timers, each with cold caches. Reaching 0.02 would need fewer probes, which bound the staleness.

## Checks

- The scenario `sleeper-misses-an-edit` shows that replicas do sleep, and kills the mutant `sleeps-through-news`. **No random seed of 200 killed it**, probably because their load seldom pauses, so that scenario is the main check.
- A second mutant, which lets a replica sleep while it lacks entries, survived and was not kept. We think that the fetcher keeps such a replica awake too.
- The liveness check failed seed 15313 of 30,000 before this change, and seeds 15313 and 18919 after it and the two commits that followed, by 9 and 1 ms. In both, a site had just restarted, so nobody slept. Seed 18919 was [traced later](../measurements/late-answers.md#liveness-seed-18919). The two checks of handoffs passed. At 649489f, 5,000 seeds of each passed.
- `successor-is-late` expected two answers, at different sites and 0.2 ms apart, in an order that the network's jitter decides. They changed places, and we swapped those two lines. Its mutant is still killed.
