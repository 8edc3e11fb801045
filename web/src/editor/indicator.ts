import type { Session } from "../client";
import { h, setText } from "../ui/dom";
import { duration, plural, siteName } from "../ui/words";
import type { OtherTabs } from "./other-tabs";

type State = "saved" | "saving" | "stale" | "offline" | "refused";

/** The page is offline once no site has sent anything for so long. */
export const offlineMs = 2500;

/** Says in plain words whether what the person typed is safe, and whether what they see is current. */
export class Indicator {
  private headline = h("span", { class: "headline" });
  private detail = h("span", { class: "detail" });
  readonly dom = h("div", { class: "indicator", role: "status" }, this.headline, this.detail);

  /** Whether the browser had room for the unsaved text. */
  stored = true;

  constructor(
    private session: Session,
    private outbox: { waiting: boolean; stored: boolean; refused: number },
    private otherTabs: OtherTabs,
    private title: { unsaved: boolean },
  ) {}

  refresh(): void {
    const [state, headline, detail] = this.describe();
    this.dom.dataset.state = state;
    setText(this.headline, headline);
    setText(this.detail, detail);
  }

  private describe(): [State, string, string] {
    const { client, sync, refusal, stalenessMs, silentMs } = this.session;
    const unsavedHere = sync.unsaved || this.outbox.waiting || this.title.unsaved;
    const unsaved = unsavedHere || this.otherTabs.unsaved;
    const stored = this.stored && this.outbox.stored;
    const danger = (!stored && "your changes are too large to store") || (this.title.unsaved && "the new title is not saved");
    const kept = danger ? `Keep this page open: ${danger}` : "Your changes are kept on this computer";
    const site = siteName(client.link.node.site);
    if (refusal) return ["refused", unsaved ? "Not saved" : "Disconnected", refusal.message];
    if (sync.setAside.length > 0) return ["refused", "Not saved", `${plural(sync.setAside.length, "change")} for you to place or discard`];
    if (this.outbox.refused > 0)
      return ["refused", "Not saved", "Some of your suggestions, comments, decisions or formatting were refused"];
    if (this.otherTabs.refusal) return ["refused", "Not saved", `What you typed in another tab: ${this.otherTabs.refusal.message}`];
    if (silentMs > offlineMs) return ["offline", "Offline", unsaved ? kept : "You can keep typing"];
    if (stalenessMs > 0) return ["stale", `Stale by ${duration(stalenessMs)}`, unsaved ? kept : `${site} cannot hear the other sites`];
    if (unsavedHere && !stored) return ["saving", "Saving…", kept];
    if (unsaved) return ["saving", "Saving…", unsavedHere ? site : "Another tab has changes that are not saved yet"];
    return ["saved", "Saved on two sites", site];
  }
}
