# deal-4: a tick was lost if the boxes were bullets

- **Found by:** a tester of negotiations.
- **How it showed:** They gave an option the bullet ☒, and nothing was listed.
- **Cause:** Two lists counted as one if neither label had a letter or a digit, and every bullet of a symbol font read as •.
- **Fix:** A tick tells two lists apart, also in a symbol font, so it is suggested. The survey lists any other new bullet.
- **Cost:** A new import shows such a bullet as ☒.
- **Test:** `TestABulletThatTheyTickIsTakenOver`.
