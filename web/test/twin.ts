// The simulation gives every character a code point of its own, which is its identity. Real texts are not so kind.
// So each editor has a twin, which gets the same calls with all the characters spelt in an alphabet of four.
// The twin must do exactly the same. If it does not, the editor has told characters apart by their letters.

import assert from "node:assert/strict";

const identities = /[\u{e000}-\u{f8ff}\u{f0000}-\u{ffffd}]/gu;

/** A letter takes as many UTF-16 units as the identity that it stands for. */
function letterOf(identity: string): string {
  const point = identity.codePointAt(0)!;
  return (point < 0xf0000 ? ["a", " "] : ["😀", "😁"])[point % 2];
}

const spell = (value: unknown) => JSON.stringify(value)?.replace(identities, letterOf);

export const inLetters = <T>(value: T): T => (value === undefined ? value : JSON.parse(spell(value)));

/** Stands for `original`, and checks each call and each field that is read against `twin`. */
export function twinned<T extends object>(original: T, twin: T): T {
  // An edit is given back to the editor that it came from as the very same object.
  const counterparts = new WeakMap<object, unknown>();
  function agree(name: string | symbol, value: unknown, twinValue: unknown): unknown {
    assert.equal(JSON.stringify(twinValue), spell(value), `${String(name)} depends on which letters are equal`);
    if (value instanceof Object) counterparts.set(value, twinValue);
    return value;
  }
  return new Proxy(original, {
    get(_, name) {
      const [member, twinMember] = [Reflect.get(original, name), Reflect.get(twin, name)];
      if (!(member instanceof Function)) return agree(name, member, twinMember);
      return (...given: unknown[]) => {
        const twinGiven = given.map((value) => counterparts.get(value as object) ?? inLetters(value));
        return agree(name, member.apply(original, given), (twinMember as Function).apply(twin, twinGiven));
      };
    },
  });
}
