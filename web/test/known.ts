import assert from "node:assert/strict";

/**
 * Marks the body of a test that shows an open bug, which the README's known issues describe.
 * It still runs, and must fail with a message that matches `symptom`.
 */
export const knownBug = (name: string, symptom: RegExp, body: () => Promise<void>) => () =>
  assert.rejects(body, symptom, `known bug ${name} did not show as it should: if it is fixed, take away this mark and its known issue`);
