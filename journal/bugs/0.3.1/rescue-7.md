# rescue-7: the upgrade made a negotiated contract name the wrong clause

- **Found by:** a tester of upgrades. Our fix for [deal-19](deal-19.md) caused it.
- **How it showed:** On 0.3, Word had updated a reference in their reply, and we had added a clause. The export said "clause 4". After the upgrade the same version said "clause 3", as plain words, and listed it.
- **Cause:** Release 0.3 did not record whether Word or a person had given a reference its new number. We took each for typed, once it differed from its clause's.
- **Fix:** Such a reference reads as it did in 0.3. It is listed only where 0.3 left it stale: while its clause has its first number.
- **Not taken:** Following it and listing it too. Nearly all are Word's, so each negotiated contract would have its turns refused until every one was confirmed.
- **Cost:** It opened [deal-10](deal-10.md) again for numbers that 0.3 accepted, until the list To check came to ask the stored files.
- **Test:** `TestANumberThatWordUpdatedForAnEarlierBuildGoesOnFollowingItsClause`.
