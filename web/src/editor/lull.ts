// Drawing others' changes can take a frame or two, and a key pressed meanwhile has to wait.
// The next key is least likely just after the last one, so that is when such work is done.

/** The longest that work waits, when the person is typing and when not. */
const typingMs = 250;
const readingMs = 50;

let waiting: (() => void)[] = [];
let timer: ReturnType<typeof setTimeout> | undefined;
let typedAt = -Infinity;

function run(): void {
  clearTimeout(timer);
  const due = waiting;
  waiting = [];
  for (const work of due) queueMicrotask(work); // So that one that throws does not take the rest with it.
}

export function inNextLull(work: () => void): void {
  // A hidden tab gets few timers, but must go on saving.
  if (document.hidden) return queueMicrotask(work);
  if (waiting.push(work) === 1) timer = setTimeout(run, performance.now() - typedAt < typingMs ? typingMs : readingMs);
}

/** Starts a lull once this keystroke has been painted. */
export function noteTyping(): void {
  typedAt = performance.now();
  requestAnimationFrame(() => setTimeout(run));
}
