# screens-12: a cap missed an agent in another case

Status: fixed. Found by an independent check.

**How it showed.** A pause of `Drafter` missed `drafter`.

**Cause.** Draws and caps are kept by a hash of the name as it is written.

**The fix that was undone.** Agents drew, and were capped, under their names in lower case, with no gate. Beside nodes of release 0.4 an answered pause of `Drafter` then bound nothing. After the upgrade, a new cap forgot what such an agent had spent that day, and of two stored caps in different cases a pause reached only one.

**Fix.** Nothing changes before format 14. From then on:

- A cap is still stored as it was written. The changes of all its spellings count as one setting's, so the lowest holds, and the next change replaces them all.
- An agent draws under its name in lower case. The books have only hashes, so earlier draws cannot be moved. `finish-upgrade` therefore first puts a date in the policy list, two midnights ahead, before which each spelling keeps its own draws. A new cluster has no such record, and needs none.

We also weighed storing a cap under the spelling that the day's ledger has. The ledger lacks holds, a pause would wait for it, and an agent that changed keys at noon would get `agent:*` afresh.

**The fix's own bug.** An independent check paused `agent:drafter` just after `finish-upgrade`. `agent:Drafter` then read as paused, with nothing used, and `Drafter` went on spending: reads ignored case at once, but the pool bound only the spellings that were stored. Now any other spelling is refused while its agent has a cap, with the cause, and a read counts the spelling that it asks about. We did not let it draw under the lower case, since the cap and its budgets would forget what it had spent that day.

**Test.** `TestJustAfterAnUpgradeNoAgentPassesItsCapInAnotherCase`, `TestALoginInAnyCaseAndASignatureAreOnePerson`, the seeded `TestAllSpellingsOfACapAreOneOnceCaseIsIgnored`, `TestAnUpgradedClusterDrawsUnderOneNameOnlyFromItsDate`, and `TestAnAgentWithCapitalsKeepsItsDrawsThroughTheUpgrade` on real processes of 0.4. The changeover itself was seen by a script, with days of 8 s.

**Cost.** Until that date, a cap lets only the spellings that some change of it has had spend, and the one in lower case, each with a count of its own: `caps-after-upgrade`. `finish-upgrade` takes two more round trips. Two stored caps that differ only in case show as a conflict until the next change.
