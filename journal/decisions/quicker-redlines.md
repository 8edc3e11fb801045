# Quicker redlines

Status: stands.

**Problem.** In the Day load a redline of the contract took 1.1 s. Reading the two texts was 5 to 120 ms of that. In a profile, the search for differences was 70% of the rest, and splitting into words 28%.
Each search allocated and cleared two fronts for as many differences as it might meet, up to 1,024, and looked along a whole front for a meeting after every step.

**Decision.** The same search, with the same result, at less cost:

- Fronts are pooled, and a diagonal is cleared only when the front comes near it.
- Fronts are not compared until their furthest points together span both texts.
- Plain letters and digits are not decoded.

The same search trims replacements by quotation and makes a restore's patches, within a count of steps. So neither its changes nor that count may move. `TestChangesAreThoseOfEarlierReleases` has a checksum that was taken before this change.

| | before | after |
| --- | --- | --- |
| Day's slowest redline, ms; one run each, on quiet machines | 1,142 | 695 |
| `BenchmarkContract`, 3,000 edits: ms; MB allocated | 306; 47 | 197; 39 |
| 30,000 edits | 544; 170 | 388; 70 |
| `BenchmarkWorkedOver` | 1,116; 203 | 789; 35 |

The benchmarks ran once, on crowded cores. The three parts were not timed apart.

**What is left.** Half of the time is now the fronts' own steps, which grow as the square of the differences in a rewritten clause. Reading 7 MB once would take about 10 ms.
Anchoring on rare words would come nearer to that, but finds other changes. Comparing clauses on several cores would take them from edits. Neither was built.
