# True spend: owed holds, the gateway and budgets

Status: stands.

## The problem

The pool was never overspent, but it counted only what agents said. In a trial of 0.1, one agent wrote 500 KB for one token. A model call that led to no edit cost nothing, and an abandoned hold went back to the pool.
[Model calls](../../docs/model-calls.md) says how things are now. Unless a table has figures, its options were weighed by argument, and only the chosen one was built.

## An owed hold is a thing of its own

| option | why not |
| --- | --- |
| Charge the bound at once, and refund the difference | The ledger would have rows that shrink, and the charge could not be in the edit's entry. |
| A flag on the ordinary hold | Holds lapse with their day, may have a copy at each site, and are freed by a discard. Each of those forgives a call, so each would need an exception. |
| **A debt, in its own table** | Chosen. It has no copies, since a gateway asks one site under an ID that it made up. Its ops name the debt's day, so midnight does not touch it. It shares the hold's keeper, and the pass. |

**A payment stands whatever becomes of its edit.** A losing copy of an edit is refunded, and a rival under the same ID becomes a no-op. Either would forgive a call, so neither undoes a payment, which then gets a row under the call's ID.
An edit's content leaves out what it paid for a call. Otherwise the copy that paid and its retry would be two contents under one ID.

**Later edits cost nothing, and paid debts are forgotten.** So a made-up reservation would have been a free edit. The reservation is therefore signed with the shard's secret, as a version is.
A site that has no such debt first proves that it is fresh. That costs a later edit one round trip, and the first edit nothing.

**A lease.** A call may run for many minutes, but one whose node has died should not stay owed for as long. The gateway renews a lease of 30 seconds every 10. Renewals stop at midnight, so a past day's ledger is complete half a minute later.

**An overrun** is withheld from the quota of the account that recorded it, which then asks the others for the rest. Lowering the limit instead would have needed shard 0, and a rule for raising it again.

## Budgets

A document is in one shard, so a budget has three spenders and not 192.

| option | why not |
| --- | --- |
| One site at a time may spend, and the right is passed as a hold is | The simplest proof. But a document that is edited from three sites would wait for a pass on most edits. |
| The pool's gives and takes | A taker must log its take. Within one shard the giver's entry is enough. |
| **A third each, and shifts on demand** | Chosen. |

The hard part was setting a budget at noon, when one site may already have spent more than its third, and the others may not know. So each member adopts the budget in its log, and nobody spends on the document until it has applied all the adoptions.
Then every overdraft is known, and each site keeps that much of its own room unspent. `budgets.go` has the argument, and `TestABudgetThatIsSetAmidSpendingIsHard` tries it in 500 causal orders.

To count the morning, every charge carries hashes of its document and its agent: 17 bytes more in an entry. `BenchmarkEdit` went from 270 to 510 ns on a busy machine; an edit costs about 290 µs in all.

## The gateway

**The bound is the request's length in bytes.** A tokenizer would be four times tighter, but only one provider publishes its own, and a wrong count is an overspend. Asking the provider to count would cost a round trip, and it would hear the request before the hold.
Fields are allowed by a list, since providers keep adding ones that cost tokens. A new harmless field gets a 400 that names it, until it is added to the list.

**Streams are relayed in batches when a node is crowded.** The first version (b9e7cb3) read and wrote each event alone. Its profile was system calls and the scheduler's wake-ups.
These are single runs of `quillmesh bench streams --age 0 --duration 15s --length 10s`, with all three nodes and the load on one shared machine of 32 cores. Times are in ms above the floor.

| | load average | the node's cores | first token p50, p99 | Peak's p99 |
| --- | --- | --- | --- | --- |
| beside 10 streams | 30 | 0.85 | 3.4, 10.7 | 12 |
| 2,000 streams, each event alone | 30 | 4.07 | 4.6, 26.6 | 24 |
| beside 10 streams | 27 to 41 | 0.88 | 7.8, 21.4 | 19 |
| 2,000 streams, in batches | 27 to 41 | 1.97 | 14.1, 76.6 | 82 |

Batches cut the streams' cost from 3.2 cores to 1.1, and were kept for that. The waits say little: the machine was overloaded, and the two sites that had no streams slowed as much as the one that had.
The streams added 76 to 84 MB of live heap.

### On quiet machines

The targets are a first token within the floor + 10 ms at p99, and no change in Peak's p99 beside 2,000 streams. **Both are missed beside 2,000. Beside 10 streams, the first was met in five of six runs of the final build on one machine, and never on separate ones.** Every stream arrived whole, and every run passed its checks.

With a machine for each site, three runs had first tokens at 21, 17 and 12 ms beside 10 streams, and 51, 42 and 31 beside 2,000. Peak's p99 rose by 21, 24 and 14 ms, at the streams' site and its partner but not at the third.
Peak's own p99 on those machines was 13 to 18.

The profile pointed at the collector. The node gave garbage a quarter of its live heap, and so by our estimate collected every second or two. Each time it scanned the streams' stacks, and made their goroutines help.
The room now grows with the stacks (ec3a4d9). That cut collecting from 2.6 s to 0.5 s in 12, and costs 200 to 290 MB of resident memory while the streams are open.

The separate machines were too crowded afterwards to show its effect on the wait. These runs of `quillmesh bench streams --age 0 --secure` had everything on one 8-core machine, the two builds in turn. Times are p99, in ms above the floor.

| | first token, beside 10 streams | beside 2,000 | added to Peak's p99 | the node's cores |
| --- | --- | --- | --- | --- |
| one machine, before | 8.4, 5.7, 3.9 | 27, 20, 9.3 | 16, 15, 4.0 | 1.25, 1.24, 0.92 |
| with the room | 7.0, 5.5, 8.8 | 14, 12, 19 | 4.3, 6.4, 8.5 | 1.14, 1.19, 1.17 |
| a slower machine, before | 13, 8.2, 11 | 33, 33, 35 | 23, 29, 27 | 1.45, 1.47, 1.44 |
| with the room | 7.6, 11, 8.6 | 33, 36, 30 | 31, 20, 25 | 1.41, 1.40, 1.34 |

The first machine became a quarter faster for its last run before the change. Leaving that out, the room helps there, and it makes no difference on the slower one. We kept it, on that thin evidence.
In these runs all three sites slowed alike, though only one had streams. So we infer that much of the rest is the shared machine: the load, with its stand-in and its proxies, took over 2 cores.
What remains in the node is a read and a write for each batch of each stream, about 0.6 cores.

## What the checks found

The simulator's seeds from 30,000,000,000 have calls and budgets among its usual faults, and 3,000 of them pass. Eight mutants each die, five within the first ten seeds.

- **The oracle was blind at first.** Budgets changed so often that it could not tell which limit held, and two mutants survived 600 seeds. With at most three changes in a run they die, at seeds 659 and 1,177.
- **It was also wrong once.** In seed 30000002545 a site was lost while two contents raced under one ID. Both were kept, and the ID was charged once, by the call's payment, as the contract says. The oracle had wanted a second row.
- **A cancellation came too late.** `verify calls --seed 3 --nodes 2 --duration 90s` had two calls charged in full that the provider never heard. Their holds were logged after nearly 3 seconds' wait for the day's last tokens, so the requests ran out of time.
  The gateway then waited 4 seconds before it cancelled them, in case they were still on their way, and nodes were cut off and killed within that time. It now cancels at once, and again later. A call also gives way for the last tokens, as an edit does.
- **The check read the bill too early.** The same seed then had one more such call. It was sent 10 ms before the load ended, its agent left, and the check copied the bill while it could still be waiting for its hold. We infer that the provider heard it afterwards. The bill is now read last, and the seed passes.
- **One planted bug overspent nothing.** A debt that needs no quota makes the quota negative, and the account then stops. It was replaced by one that debits nothing. Halving the check's limit also brought more days near it.

## What is left

- The real providers have not been called. The bound's 1,024 tokens for their preambles, and the list of fields, are from their documents as we remember them.
- A hold that is saved just as its node dies is charged in full, although the provider heard nothing. Nobody can know that.
- A shard's table of what each document drew today is not counted in the memory budget. It has one entry of about 60 bytes for each document that spent, and up to 4,096 for agents beyond those under a budget. Nor are reported debts, which last a minute.
- Reports read the ledgers each time. That suits a pool of millions of tokens a day, and not one of billions.

## Which errors are charged

An error is free only where the provider is known not to bill it: a 4xx but 408, its own error with 500, 503 or 529, the same in a stream before any output, and Anthropic's refusal with no category or with `cyber`, `cryptanalysis` or `general_harms`.
Some errors come after the model has worked, and are charged: one with a usage, OpenAI's "Could not finish the message" and "The model produced invalid content", Anthropic's "Output blocked", and the codes `tool_use_failed` and `json_validate_failed`.
A charged error has `X-Should-Retry: false`, since the SDKs would otherwise repeat it, and pay again.

A model's name with `/`, `:` or `@` needs the operator's list, since a router can hide a model that searches the web behind any name.
