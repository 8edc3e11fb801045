# spend-new-3: four suspicions about spend, each shown and fixed

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
- With `agent_limit` at 1,000 and no security, an agent spent 1,000 more each time that it started.
- A provider's 408 reached the agent as a 4xx, which says that nothing is charged. The call was charged in full.
- One usage of 2^39 tokens emptied the pool, and would have been withheld from the next 500,000 days.
- `GET /v1/pool/spend` took 6.1 s for 10 million rows, where 5 are promised.

## Cause
- An edit counted against its ID's writer, `name/run`. Holds and reports went by `name`.
- Every error of a provider was passed on, but for those about the key.
- Any usage was believed.
- A page went on through the days until it was full.

## Fix
- An edit counts against `name`.
- A 408 becomes a 502.
- A usage that is over 10 million tokens beyond its hold is only logged, and the whole hold is charged.
- A page that has taken 2 s ends with the day that it has reached, and has a `next`.

## Tests
`TestAnAgentsRunsShareItsCapWithoutSecurity`, `TestAProvidersTimeoutIsNotPassedOnAsARefusal` and `TestAnAbsurdUsageDoesNotEmptyThePoolForYears` (`internal/check/spending`), each seen to fail without its fix.
`TestAPageThatIsOutOfTimeEndsWithItsDay` (`ops/spend`). The run with 10 million rows was not repeated.

## Cost
A page of spend may be short, or empty, and still have a `next`. One day's ledger is still read whole, however long that takes.

## Left as they are
A clean stop breaks off running calls, which are then charged in full, as the contract allows. Reported debts are in no share of the memory, but they count against their credential's bound on holds ([spend-3](spend-3.md)).

## Independent check
By reading only. Edits, reservations and model calls now name the same agent, and a credential's name cannot have a slash, so nothing changes with security on.
