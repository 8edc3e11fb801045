# connections-1: connections were not counted against the budget of memory

## How it showed
The author of the fix of [stalls-6](stalls-6.md#cost) saw a node of 256 MB reach 460 while 100,000 requests were retried, on three crowded cores. That was put down to the machine.
The author of the fix of [stalls-new-3](stalls-new-3.md) then showed that it needs no load: a stranger who opened 8,000 connections, each with 15 KB of unfinished header, took such a node to 411 MB. With finished requests it was 207.

## Cause
A connection takes some tens of kilobytes that no share counts. Their number is bounded by the limit on open files, and the strangers' by 8,192, whatever the budget.

The author of the attempt below measured an idle node of 256 MB, which starts at 73:

| a stranger's connections | each has sent | peak |
| --- | --- | --- |
| 8,000 | a short unfinished header, or the start of HTTP/2 | 242 to 257 MB |
| 8,000 | an unfinished header of 15 KB; of 32 KB | 417 MB; 555 MB |
| 2,000 | 32 KB of unfinished header in some 6,000 lines, which `net/http` parses as they come | 1,211 MB |
| 400 | most of an HTTP/2 frame of 1 MB | 498 MB; 85 since [connections-2](connections-2.md) |

By the third row, all 8,192 slots could hold over 4 GB. So large budgets are not safe from a stranger either.

## Tried and failed
We gave strangers 1,280 slots in place of 8,192, which is about the least in which 550 clients and their watches can all dial at once. The second row fell to 200 and 212 MB, so the test's case fitted. But:
- The third row still took 883 MB.
- It kept everyone out. A slot is safe for 2 s, so fewer slots admit fewer connections a second. While a stranger kept 8,000 silent connections dialling, a new client waited 19 s for an answer. With 8,192 slots it waits 1 s.

A shorter grace would close honest clients in mid-handshake. Nor would it bound clients with credentials, or nodes with `--insecure`.

## Fix
Connections have two fifths of the heap. [Containment](../../../docs/containment.md#connections) has the rules.

The failed attempt had a fixed grace, so fewer slots meant fewer admissions. Now a loan is for so many bytes times seconds: the share divided by 4,096, which is the length of the kernel's queue.
By Little's law a spent share then admits 4,096 connections a second, whatever they send. A header of 32 KB has a fifteenth of the time that a plain connection has.

What went wrong on the way: a loan's clock first ran from the accept. Beside 8,000 headers of many lines, 8 of 32 newcomers were closed while they waited for the node to read them.
So the clock stops while a connection waits for its first read or its handshake, and nothing is accepted while a short header waits.

Counting lines would be exact, but `net/http` serves HTTP/2 only on a `*tls.Conn` of its own, so nothing can sit above TLS. The factor of 18 is the third row above: 570 KB for 32. The first row gives 22 KB for a connection with TLS; the amounts for requests and for HTTP/2 are estimates.

With 8,000 connections at a node of 256 MB, on three cores that also ran the crowd:

| each has sent | peak |
| --- | --- |
| a TLS handshake, and no more | 182 and 192 MB |
| an unfinished header of 15 KB | 107 and 114 MB |
| 31 KB of unfinished header in short lines, alone or behind a whole request | 206 and 207 MB |
| the same, without security | 193 MB; the slowest newcomer waited 1.1 s |
| one request, without security; a watch | 122 and 124 MB; 159 and 160 MB |

The collector's limit is 173 MB, and 64 more are outside the heap, so the highest peaks are mostly garbage.

## Cost
An edit in the express lane pays two atomic loads for each read. Any other request takes one lock three times, and its credential is looked up once more.
The lane gives back a request of over 32 header lines.

## Tests
`TestACrowdOfConnectionsKeepsToTheBudgetAndShutsNobodyOut` (tag `long`), and `conns/share_test.go` on virtual time.
