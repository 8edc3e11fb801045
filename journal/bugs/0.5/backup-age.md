# The age read 2 s in a store that had been emptied

Status: fixed. Found by an independent check, as outside-5 and SPECS-9.

## How it showed
Nodes went on writing into the empty folder of a volume that was unmounted. No alert fired, nor did the critical one when a site was down, nor any when `[backup]` was dropped by `init --renew`.

## Cause
The age counted what had been sent, and the alerts counted only ages that were there.

## Fix
A node reads back how far the store restores the cluster, and looks for its own pieces. The alerts count the sites that are current, and notice a metric that has gone. `init --renew` keeps `[backup]`. It costs about seven reads a second with three nodes, and the age now reads 2 to 8 s.

## Tests
`TestTheAgeIsThatOfWhatTheStoreRestores`, `TestABackupThatSaysItIsCurrentRestores`, `TestNewCertificatesLeaveANodesBackupsOn`, `deploy/alerts_test.yml`.
