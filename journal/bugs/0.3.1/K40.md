# K40: two wrong clocks open a second day's pool (open)

## How it showed
The documents gave it as a limit. Its name in the known issues is `clocks-2`. It was shown at the gate only.

## Cause
The day follows any two sites' clocks.

## Why it is open
The contract says just that. A node cannot tell two clocks that jump wrongly from two that are put right, and in the second case a rule of running time would refuse all spending for up to a day.
The rule that now guards [expiry](K17.md) does not carry over: to keep data longer harms nobody, and to keep a day shut stops all paid work.

No fix is possible within the contract. "A day opens when two sites' clocks say so", each date has the limit, and two sites that restart a day later are the same to every node as two that restart with clocks a day fast.

## Tests
`TestBugTwoWrongClocksOpenASecondDaysPool`.
