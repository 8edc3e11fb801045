import type { PrintedMargin, PrintedRun, PrintedSection, Printout } from "../api/rest";

export type { PrintedMargin as Margin, PrintedRun as Run, PrintedSection as Section, Printout };

export const sides = ["left", "centre", "right"] as const;
