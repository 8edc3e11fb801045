# A silent machine beside a rebooted site

Status: stands. Its shards wait until it returns, or until an operator says that it is gone.

## The problem

One machine of a node group stays off after a power cut, and its shards [wait](../bugs/0.5/stuck-6.md), though all three sites run. We let a neighbour take over after 15 s, or 40 s if both other sites had rebooted. An independent check then [lost acknowledged edits](../bugs/0.5/slow-boot-1.md) with one old disk and a slow boot. We wanted a rule with neither fault.

## No rule has both

[`model/silence`](../../internal/check/model/silence) finds every run with at most one bad disk, and sorts the runs by what B and C hold at the end. A's machine is silent.

| B and C | a harmless run | a run that they cannot tell from it, and in which going on loses an edit |
| --- | --- | --- |
| one has rebooted | B reboots | A and B acknowledge an edit; B reboots on a copy from before it |
| both have | B and C reboot | A and C acknowledge an edit; B reboots; C reboots on a copy from before it |
| both have kept running, or one has and has retired a site | any | none |

The second run needs no long cut: an edit is acknowledged without the third site all the time. A neighbour hears nothing of either run. A machine may take any time to boot, so a rule that ends the harmless wait at some moment ends the other at that moment too.

The model finds one wait that has no such twin: both have rebooted, and both disks say that they had retired A. Rule 5 keeps that wait, so that two bad disks never form a view alone. The model's view changes are single steps, and it has no neighbours.

## The options

| option | |
| --- | --- |
| [Give the machine up after a time](silent-machines-timeout.patch) | Built, and taken out. A longer time only makes the loss rarer. |
| Do so only if one site has kept running | That site may have been cut off. The simulator loses an edit after 15 s. |
| Have neighbours note each other's progress now and then | It shows most old copies, but not one that was taken since the last note. The loss shrinks, and a timer still decides it. |
| Have a neighbour sync a note of each commit before the host votes | It is the only option that we know to have both. Every edit in a node group would wait for a second sync and a local round trip, and a neighbour's failure would need a protocol of its own. Not built. |
| Merge the late machine's edits when it returns | Their places in the logs, and their tokens, have been used again by then. |
| **Wait, and name the machine and the unproven sites in `status`, at every site** | Chosen. An operator knows whether a copy was put back. The override takes seconds, and loses nothing if none was. |

## Cost

A machine that dies within a few seconds of a reboot at another site, or stays off after a power cut, stops its shards until an operator acts. After a power cut, paid edits stop in every shard.
