# TCORE-4: a revoked administrator's changes took effect after the heal

Status: fixed. Found by an independent check.

**How it showed.** She set a price, a cap and a team as the network failed, and got 503. Her revocation was confirmed. When the third site healed, her price held, the agent was paused and the team was empty.

**Cause.** The cutoff made her records void, but a void record may still narrow. That is meant for changes that were answered, and that a restore gave up.

**Fix.** A void record that is still [tentative](../../decisions/tentative-settings.md) does not stand at all.

**Test.** `TestASettingThatOutlivesItsMakerChangesNothing`.

**Cost.** It needs format 14.
