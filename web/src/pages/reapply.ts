import type { MatterSettings, rest } from "../client";

const isSame = (a: unknown, b: unknown) => JSON.stringify(a || undefined) === JSON.stringify(b || undefined);
const keyOf = ({ name, group, role }: rest.TeamMember) => JSON.stringify([name, group, role]);
const without = (some: rest.TeamMember[] = [], others: rest.TeamMember[] = []) =>
  some.filter((member) => !others.map(keyOf).includes(keyOf(member)));

/** Makes of a matter's `present` settings what the person changed between those that they `saw` and those that they `wanted`. */
export function reapply(saw: MatterSettings, wanted: MatterSettings, present: MatterSettings): MatterSettings {
  const pick = <K extends keyof MatterSettings>(field: K) => (isSame(saw[field], wanted[field]) ? present : wanted)[field];
  const staying = without(present.team, without(saw.team, wanted.team));
  const team = [...staying, ...without(without(wanted.team, saw.team), staying)];
  return { title: pick("title"), client: pick("client"), restricted: pick("restricted"), providers: pick("providers"), team };
}
