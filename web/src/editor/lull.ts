// Drawing others' changes can take a frame or two, and a key pressed meanwhile has to wait.
// The next key is least likely just after the last one, so that is when such work is done.

/** The longest that work waits, when the person is typing and when not. */
const typingMs = 250;
const readingMs = 50;

const waiting = new Set<() => void>();
let timer: ReturnType<typeof setTimeout> | undefined;
let typedAt = -Infinity;

function runIn(ms: number): void {
  clearTimeout(timer);
  if (waiting.size > 0) timer = setTimeout(runOne, ms);
}

/** Each piece of work has a task of its own, so a key waits for one at most. */
function runOne(): void {
  const [work] = waiting;
  waiting.delete(work);
  runIn(0);
  work();
}

/** Work that is already waiting is done only once. */
export function inNextLull(work: () => void): void {
  // A hidden tab gets few timers, but must go on saving.
  if (document.hidden) return queueMicrotask(work);
  const first = waiting.size === 0;
  waiting.add(work);
  if (first) runIn(performance.now() - typedAt < typingMs ? typingMs : readingMs);
}

/** Ends a lull, and starts the next once this keystroke has been painted. */
export function noteTyping(): void {
  typedAt = performance.now();
  runIn(typingMs);
  requestAnimationFrame(() => runIn(0));
}
