# Branches: versions from a history that was given up

Status: stands.

## The problem

A version was a vector and a signature. An override, or a restore of every disk, winds the logs back, and their dots are then used again for other edits.
A client that kept a version from the lost time still had a good signature on it. Once the new history had grown past it, it named another text, or a vector that no site had ever held.

We knew from a build with its syncs removed: after a power loss every disk had gone back a few seconds, and a node panicked over an offset past the end of a text.
A restore from backups leaves the same state in a sound build. For a while the operations guide told people to restart their clients first, which nobody with 400 agents can be sure of.

## Options

None was timed: they differ in what they promise and in what they store.

| option | why not |
| --- | --- |
| A new secret after each override or restore | A node cannot tell a restore from a restart (rule 5), so every restart of the cluster would void every version. The contract keeps them for two minutes, and for ever as `after`. |
| A running hash of each site's edits, in the signature | Exact, but checking an old version needs the hash at every dot: 2 MB more in each snapshot at 8 bytes for 250,000 edits, and still nothing for `after`, which may be of any age. |
| Check that the vector is causally closed | Stops the panic. A closed vector of the new history is still another text than the client saw. |
| Each document notes every epoch in which it was edited | Grows with every fault, and can never be pruned. |
| **Each document notes only the epochs that may have lost something** | Chosen. |

One disk that goes back loses nothing, since the other two sites have it all. So only two kinds of epoch matter: an override, and one in which two or more sites are new processes.
Such an epoch draws a **branch**, 32 bits of its meeting's digest, and later epochs inherit it. On its first edit in a branch, a document notes the branch and its version before.
A version carries the branch of its newest edit, under the signature. That is 5 bytes more in a version, and about 15 in a document for each restart of the whole cluster that it is edited after.

A site that has applied the vector works out the branch for itself, and compares. One that has not cannot tell a branch that was given up from one that it has missed,
so it says 410 only after a fresh probe, as for 404. Without that second case, a client of an idle document would get 503 `behind` for ever.

## How it is checked

The simulator used to forget every version's text at an override, "since they will be used again". It now keeps them, so one version with two texts fails a story.
The stories `branch-*` cover the override, the restore and the missed branch, and four mutants show that each part of the rule is needed.

One mistake on the way: the stories forged a version by cutting it short and padding it. With a branch in it, that no longer parsed, so the mutant that drops the signature check survived. They now spoil only the signature.
