import type { WatchEvent } from "../api/protocol";

/** Parses server-sent events. EventSource would, but it hides the status of a refusal and cannot send a credential in a header. */
export class EventParser<Parsed = WatchEvent> {
  /** Of the last whole event that had one. */
  lastID = "";

  private id = "";
  private line = "";
  private type = "";
  private data = "";

  /** Returns the events that this text completes. */
  feed(text: string): Parsed[] {
    const events: Parsed[] = [];
    const lines = text.split("\n");
    lines[0] = this.line + lines[0];
    this.line = lines.pop()!;
    for (const line of lines) {
      if (line.startsWith("event:")) this.type = line.slice(6).trim();
      else if (line.startsWith("data:")) this.data += line.slice(5);
      else if (line.startsWith("id:")) this.id = line.slice(3).trim();
      else if (line === "" || line === "\r") {
        if (this.data !== "") events.push({ type: this.type, data: JSON.parse(this.data) } as Parsed);
        this.lastID = this.id;
        this.type = this.data = "";
      }
    }
    return events;
  }
}
