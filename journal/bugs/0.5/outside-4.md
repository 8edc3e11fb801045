# outside-4: a call was billed at a rate that was not its own

Status: fixed. Found by an independent check.

**How it showed.** A write to Anthropic's hour-long cache was billed at 3,750, where the provider bills 6,000.

**Cause.** A price has one rate for each kind of token, and the gateway let other tiers, regions and lives of the cache through.

**Fix.** The gateway reads those terms from the answer or, where that is silent, from the request. If they are not the usual ones, the call's report takes the rates off its debt, so it keeps its counts and is `unpriced`.

**Test.** `TestACallOnOtherTermsThanItsPriceIsUnpriced`, `TestTheTermsThatAnAnswerGivesCountBeforeThoseAskedFor`.

**Cost.** Such calls have no cost on the bill. A higher rate for a long input is not named in any answer, and is still not told apart.
