# clients-7: a price that was set "at once" did not hold yet

Status: fixed. Found by an independent check.

**How it showed.** The administrator's clock was five minutes fast, and calls were billed at the old price for that long.

**Cause.** The command dated a price by its own clock.

**Fix.** It takes the time from a node's answer.

**Test.** `TestAPriceHoldsAtOnceThoughThisComputersClockIsFast`.

**Cost.** One more request.
