# ledger-3: an erased document kept its holds

- **Found by:** a tester of the pool.
- **How it showed:** An erasure's client hung up, or its node died, within its two seconds. The document was gone, but its holds stayed for up to ten minutes, and others got 429.
- **Cause:** Only the request itself ended them, after its wait.
- **Fix:** Each node also compares its shards' holds with their erasures, every two seconds, as it does with revocations. That needs no event.
- **Cost:** A look at one hold of each document that has any, on the loop. Such holds last up to two seconds longer than if the client had waited.
- **Test:** `TestAnErasureEndsItsHoldsThoughItsClientHangsUp`.
