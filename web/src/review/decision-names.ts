const names: Record<string, string> = {
  accept: "accept a suggestion",
  reject: "reject or withdraw a suggestion",
  counter: "counter a suggestion",
  settle: "settle a conflict",
  resolve: "resolve a comment",
  reopen: "reopen a comment",
  PATCH: "change a comment",
  DELETE: "delete a comment",
};

/** What a decision does, to follow "Your last step was to". */
export const decisionName = ({ path, method }: { path: string; method?: string }) => names[method ?? path.split("/").at(-1)!];
