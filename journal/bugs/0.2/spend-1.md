# spend-1: a hold under the ID of a model call minted tokens

Found by an independent check of f9f5be0.

## How it showed
An agent with a default credential reserved under the ID of its own model call, and later released that hold at two sites at once. Both freed it, and every ledger came to 1,200,000 under a limit of 1,000,000. It needed no fault.

## Cause
The op that passes a hold to another site named only an ID. It moved the debt of that ID if one was open, and the hold if not. Whether a debt is open depends on the order in which a site applies concurrent entries, so the sites came to differ on who kept the hold.

## Fix
There are two ops, one for a hold and one for a debt, and an ask says which it wants. The old op keeps its meaning in old logs, and is now logged only for the right to change the limit.
A reservation under a debt's ID was also answered with the debt. It is now answered with its own hold.

We read every other op for the same mistake. Those that find something in the book find either what only their own log may change, or the view, which all sites begin at the same entries.

## Tests
`TestAPassOfAHoldLeavesADebtOfTheSameIDAlone` (`internal/core/pool`), and `TestAHoldUnderACallsIDMintsNoTokens` (`internal/check/spending`, tag `long`).
The pool's hostile model, and the simulator's `TestHoldsUnderTheIDsOfCalls`, audit every site's tokens after every step. Both find the bug when it is put back.

## Cost
Two new kinds of op, and a field in an ask. Books that had already come to differ are not mended, but a hold ends with its day.

## Independent check
The original reproductions pass, and the tests that replace them differ only in names and comments. A reading of the fix found no way past it.

Since [spend-13](spend-13.md), a hold of a fifth of the pool under a default credential first asks the other sites, and misses the window. So the test's agent now has no bound on its tokens.

Since [replication-9](replication-9.md), the nearest site shows an entry a round trip later, and the test passed even without the fix. It now uses links of 5, 25 and 170 ms and later moments, and without the fix the ledgers again came to 1,200,000.
Its other case, on the standard links with one slow for a second, is now the simulator's scenario `pass-of-a-hold-moves-no-debt`. That holds messages back to fix the order, and fails every time without the fix.
A second check put the bug back. The scenario failed, and so did the test, at its first try.
