# Figures after the path was shortened

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

The changes to the path were each judged on busy cores. These runs time them together, on a machine of 32 cores that ran nothing else. Builds took turns, three times each, and every answer was checked.
Times are ms above the floor, at the worst site. The runs are short, and Peak's and Hot's documents are new, which flatters them.

    quillmesh-lab bench peak --secure --warm-up 4s --duration 12s
    quillmesh-lab bench hot --rate 8000 --warm-up 3s --duration 10s
    quillmesh-lab bench day --duration 12s --warm-up 2s --longest-wait 4s --period 15s

| | 7c3e0590 | 0b287bf5 | target |
| --- | --- | --- | --- |
| Peak: acknowledged, p99 | 8.4, 9.0, 8.0 | 6.3, 7.0, 6.1 | 5 |
| Peak: seen elsewhere, p99 | 101, 101, 101 | 11.4, 11.7, 11.5 | 10 |
| Peak: cores | 1.07, 1.12, 1.04 | 1.08, 1.13, 1.06 | |
| Hot at 8,000/s: acknowledged, p99 | 19.8, 26.2, 40.1 | 11.3, 12.3, 12.4 | |
| Day: edits that merge, p99 | 28, 29, 29 | 40, 39, 27 | 10 |
| Day: a search, p99 | 10, 12, 11 | 15, 14, 10 | 20 |
| Day: cores | 3.1, 3.2, 3.1 | 3.3, 3.2, 3.1 | 1.2 |
| Day: `if_unchanged` at the outer sites, p50 | 428, 431, 429 | 18, 19, 16 | 20 |
| the same at the deciding site | 182, 186, 184 | 101, 104, 99 | 100 |

In another such machine, without TLS, a0fbfdc had 5.0 to 5.6 and 10.4 to 10.8 at Peak. So our first version is still a little quicker.
Five seconds after ageing by 200,000 edits, Peak's p99 at 9ccd5e53 was 10.8 to 12.0, of which the load's own lateness was 3.

## A wiped site at 5 MB/s

    quillmesh-lab bench catch-up --secure --fault wipe --behind 100000 --bandwidth 5000000 --warm-up 2s --duration 2s

| | 7c3e0590 | b98b7d49 |
| --- | --- | --- |
| serves the contract, s | 5.7, 6.8, 7.6 | 1.4, 1.4, 1.4 |
| has its own copy, s | the same | 5.9, 6.3, 6.6 |
| the others' p99, ms | 11, 15, 9 | **630**, 10, **295** |
| their live heap, MB | 84, 76, 89 | 60, 56, 66 |
| their resident memory above idle, MB | 158, 141, 151 | 261, 249, 258 |

## Overload

These runs, like the others here, had [the admission that was then taken back](../decisions/admission.md#taken-back). One run of each at b98b7d49, for 45 s, in batches of 10 ms and without retries. The ceilings were supposed, not searched for.

| | offered a second | acknowledged | in the last fifth | light edits taken | a refusal, p50 | p99 within 100 ms again |
| --- | --- | --- | --- | --- | --- | --- |
| one document | 75,000 | 26,900 | 23,600 | 100% | 0.5 s | 0.4 s |
| 15,000, with TLS and UUIDs | 60,000 | 19,400 | 17,800 | 99.3% | 0.9 s | **not before the run ended** |

One run of Day, whose host withheld much of its time, fell to no acknowledgements during its warm-up. It stayed there for 15 s, until the load ran out of descriptors.

## From the work that was held back

These lines were written for [that patch](../decisions/held-back.md), and describe it, not the product.

These runs, like the others here, had [the first version of admission](../decisions/admission.md#taken-back-and-mended). One run of each at b98b7d49, for 45 s, in batches of 10 ms and without retries. The ceilings were supposed, not searched for.
