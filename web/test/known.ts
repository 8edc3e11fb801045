// Marks a test that shows an open bug as expected to fail, as package known does in Go. QUILLMESH_SHOW_BUGS=1 shows the failure.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";

/** The test must fail with a message that matches `symptom`. Once the bug is fixed it passes, which is an error until the mark is taken away. */
export function knownBug(name: string, symptom: RegExp, shows: (t: TestContext) => Promise<void>) {
  if (process.env.QUILLMESH_SHOW_BUGS) return shows;
  return async (t: TestContext) => {
    try {
      await shows(t);
    } catch (error) {
      if (!symptom.test(String(error))) throw error;
      return t.skip(`known bug ${name} showed, as expected`);
    }
    assert.fail(`known bug ${name} did not show: if it is fixed, take away this mark and its known issue`);
  };
}
