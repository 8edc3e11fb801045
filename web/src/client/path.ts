const isDots = (step: string) => step === "." || step === "..";

/**
 * A browser takes `.` and `..` out of a path, however they are encoded. A NUL keeps them there, and a node ignores it in an ID.
 * A proxy that decodes paths would take them out of `ann/../../../lease` too, and reach another document. It lets a DEL through, as it does not a NUL.
 */
export function idInPath(id: string): string {
  const steps = id.split("/").map((step) => (isDots(step) ? `\x7f${step}` : step));
  return encodeURIComponent(isDots(id) ? `\0${id}` : steps.join("/"));
}

/** No name, however odd, gives the path of another document. */
export const docPath = (doc: string): string => `/v1/docs/${idInPath(doc)}`;
