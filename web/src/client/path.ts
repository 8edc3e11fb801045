/** A browser takes `.` and `..` out of a path, however they are encoded. A node ignores the NUL that keeps them there. */
export const idInPath = (id: string): string => encodeURIComponent(id === "." || id === ".." ? `\0${id}` : id);
