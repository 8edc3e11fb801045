import type { Me } from "../client";
import type { EditorContext } from "../editor/context";
import { h } from "../ui/dom";
import { tell } from "../ui/frame";
import { mayChangeText, mayEdit, type Visit } from "../ui/visit";
import { whoAmI } from "./connect";

const recheckMs = 5000;

const levelOf = (me: Me) => Number(mayEdit(me)) + Number(mayChangeText(me));

/** Tells the person when a share or a team has given them more. They choose the moment, since their keys will then mean something else. */
export function offerNewRights(editor: EditorContext, { client, me }: Visit): void {
  const mayRise = mayEdit({ ...me, may_edit: true }) && !mayChangeText(me);
  let [told, isAsking] = [levelOf(me), false];
  async function look(): Promise<void> {
    if (isAsking) return;
    isAsking = true;
    const now = await whoAmI(client).catch(() => undefined);
    isAsking = false;
    if (!now || levelOf(now) <= told) return;
    told = levelOf(now);
    const begin = h("button", { class: "link", onclick: () => location.reload() }, "Begin");
    tell(`You may now ${mayChangeText(now) ? "edit" : "suggest changes to"} this document.`, begin);
  }
  if (mayRise) editor.every(recheckMs, () => void look());
}
