// Replays the trace on one replica of Yjs or Loro, a transaction an edit, until it ends or the time is up.
// Then saves the document, and loads it again.
import { createHash } from 'node:crypto'
import { gzipSync } from 'node:zlib'
import { LoroDoc } from 'loro-crdt'
import * as Y from 'yjs'
import { batches, contract, print } from './trace.js'

const TIME_LIMIT_MS = 75_000

const engines = {
  yjs () {
    const doc = new Y.Doc()
    const text = doc.getText('contract')
    return {
      edit: ({ at, remove, insert }) => doc.transact(() => { text.delete(at, remove); text.insert(at, insert) }),
      save: () => Y.encodeStateAsUpdate(doc),
      load (snapshot) { Y.applyUpdate(doc, snapshot); return text.toString() }
    }
  },
  loro () {
    const doc = new LoroDoc()
    const text = doc.getText('contract')
    return {
      edit ({ at, remove, insert }) { text.splice(at, remove, insert); doc.commit() },
      save: () => doc.export({ mode: 'snapshot' }),
      load (snapshot) { doc.import(snapshot); return text.toString() }
    }
  }
}

function timed (work) {
  const began = performance.now()
  const result = work()
  return { ms: performance.now() - began, result }
}

function residentMB () {
  globalThis.gc()
  return process.memoryUsage.rss() / 1e6
}

const open = engines[process.argv[3]]
const idle = residentMB()
const replica = open()
replica.edit({ at: 0, remove: 0, insert: contract })
let edits = 0
let spent = 0
for (const batch of batches(1000)) {
  spent += timed(() => batch.forEach(replica.edit)).ms
  edits += batch.length
  if (spent > TIME_LIMIT_MS) break
}
const resident = residentMB() - idle
const snapshot = replica.save()
const loaded = timed(() => open().load(snapshot))
print({
  edits,
  rate: edits / spent * 1000,
  resident_mb: resident,
  snapshot_mb: gzipSync(snapshot).length / 1e6,
  load_ms: loaded.ms,
  sha256: createHash('sha256').update(loaded.result).digest('hex')
})
