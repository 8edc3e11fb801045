# K36: pipelined headers passed the memory budget

**Fixed for headers.** Known from the project's own documents and journal.

## How it showed
Ninety connections counted for 2.9 MB of a share of 4.2, and kept 6.9 MB alive.

## Cause
The bytes that came with a known client's request stopped counting with its header, though they could begin the next one.

## Fix
`net/http` sets a deadline once it has a header's first bytes. If it then reads again, the most that it can have read ahead is counted. If there is no room for that, the connection is closed, since those bytes are parsed already.

We weighed subtracting each request's length from the bytes read. TLS and optional spaces make that inexact, and any slack adds up over a run of requests.

## Cost
A header that comes in several pieces on a used connection counts for more while it arrives. If the share is full and its owner may keep no more, it is closed where it would have waited.

## Cutoffs had no bound
By reading: since [disks-7](disks-7.md), each wall or revocation has a cutoff that lists all that its target has made. So one administrator who shut out a busy colleague again and again could take gigabytes.
Each 64 records in a cutoff now count as one of its maker's 50,000 revocations, and a name that has used those up can raise no wall either. `TestANamesCutoffsCountTowardsItsBound` shows it.

## What is left
Walls, shares, revocations and reported debts are still in no share, and several credentials can fill several shares at once.
A revocation with its cutoff takes 2.9 KB, so one name's take 150 MB. On real nodes 5,000 took about 20 MB. To count them would not be enough, since at 256 MB all the texts have only 52 MB to give up.
A lower bound would refuse revocations. The cure is to keep the records on the disk, with only an index in memory, and that was not tried.
`TestBugOneAdministratorsRevocationsAndTheContractPassTheLeastBudget` is marked as expected to fail.

## Tests
`TestPipelinedHeadersKeepToTheConnectionsShare` and `TestAPipelinedHeaderIsCountedAndAnsweredAndAnIdleConnectionIsNot`.
