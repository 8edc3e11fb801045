// A node of release 0.3 ignores what it does not know, and would answer as if there were no such filter, or drop a comment's mentions.
// So a request that depends on something newer goes by a path which such a node does not have. It then does nothing, and another is asked.
import { Problem } from "../api/protocol";

const sinceThisRelease = "/v1/since-0.4/";

/** Matches "name=value". The Go and Python clients have the same, and internal/check/clients holds all three to it. */
const newParameter = /^(matter|month|needs|replies|check_structure)=.|^order=(title|changed)$|^by=.*(matter|for)|^from=seen$/;

interface Asked {
  query?: Record<string, string | number | boolean | undefined>;
  body?: unknown;
}

export function pathToSend(path: string, { query = {}, body }: Asked): string {
  const isNew =
    /\/(suggestions|comments|turns|reservations)\/.*%7F/.test(path) || // See idInPath.
    !!(body as { mentions?: string[] } | undefined)?.mentions?.length ||
    Object.entries(query).some(([name, value]) => newParameter.test(`${name}=${value ?? ""}`));
  return isNew ? path.replace("/v1/", sinceThisRelease) : path;
}

export class TooOld extends Problem {
  constructor() {
    super(409, "format_off", "this request needs a node of release 0.4, and no such node has answered: finish the upgrade");
  }
}

/** Is for the refusal of a request that was sent to a path. */
export function explainIfTooOld(refusal: Problem, path: string): Problem {
  const isTooOld = refusal.code === "not_found" && refusal.message.startsWith("no such path") && path.startsWith(sinceThisRelease);
  return isTooOld ? new TooOld() : refusal;
}
