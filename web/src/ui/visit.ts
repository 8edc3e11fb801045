import type { Client, Me } from "../client";

/** Who is here, and their way to the cluster. */
export interface Visit {
  client: Client;
  me: Me;
}

/** The name that others see. Without security, people choose their own. */
export function displayName(me: Me): string {
  if (me.secure) return me.real_name ?? me.name;
  if (!localStorage.getItem("name")) localStorage.setItem("name", `Guest ${100 + Math.floor(Math.random() * 900)}`);
  return localStorage.getItem("name")!;
}

export const mayEdit = (me: Me) => me.may_edit !== false && (me.role === "editor" || me.role === "administrator");

/** Whether their typing may change the agreed text. */
export const mayChangeText = (me: Me) => mayEdit(me) && !me.suggest_only;
