// Offers the start of the trace to Hocuspocus at a given rate, open loop, and times its acknowledgements.
// The 550 writers share 150 connections, because each connection is also a watcher and Peak has 150.
import { fork } from 'node:child_process'
import { once } from 'node:events'
import { setTimeout as sleep } from 'node:timers/promises'
import * as encoding from 'lib0/encoding'
import WebSocket from 'ws'
import * as Y from 'yjs'
import { batches, contract, print } from './trace.js'

const CONNECTIONS = 150
const WARM_UP_MS = 2_000
const END_MS = 12_000
const DRAIN_MS = 10_000
const SYNC = 0; const AUTH = 2; const SYNC_STATUS = 8; const UPDATE = 2 // the protocol's message types

// A message begins with the document's name, so its type is its third byte.
const message = (type, subtype, body) => encoding.encode(out => {
  encoding.writeVarString(out, 'd')
  encoding.writeVarUint(out, type)
  encoding.writeVarUint(out, subtype)
  encoding.writeVarUint8Array(out, body)
})

function firstDraft () {
  const doc = new Y.Doc()
  doc.clientID = 0
  doc.getText('contract').insert(0, contract)
  return doc
}

// Each writer edits a copy that hears of nobody else, so no update has to wait for another's.
function prepare (rate) {
  const copies = []
  const [edits] = batches(rate * END_MS / 1000)
  let due = 0
  for (const edit of edits) {
    const doc = copies[edit.writer] ??= Object.assign(firstDraft(), { clientID: edit.writer + 1 })
    const text = doc.getText('contract')
    const at = Math.min(edit.at, text.length - edit.remove)
    doc.once('update', update => { edit.message = message(SYNC, UPDATE, update) })
    doc.transact(() => { text.delete(at, edit.remove); text.insert(at, edit.insert) })
    edit.due = due -= Math.log(1 - Math.random()) / rate * 1000
  }
  return edits
}

async function connect (port) {
  const socket = new WebSocket(`ws://127.0.0.1:${port}`)
  await once(socket, 'open')
  socket.send(message(AUTH, 0, new Uint8Array()))
  await once(socket, 'message')
  const waiting = []
  socket.on('message', m => {
    if (m[2] === SYNC_STATUS) Object.assign(waiting.shift(), { answered: now(), applied: m[3] === 1 })
  })
  return edit => { waiting.push(edit); socket.send(edit.message) }
}

const edits = prepare(+process.argv[3])
const server = fork(new URL('hocuspocus-server.js', import.meta.url), { serialization: 'advanced' })
const ask = async question => { server.send(question); return (await once(server, 'message'))[0] }
const cpuMS = async () => { const { user, system } = await ask('cpu'); return (user + system) / 1000 }
await once(server, 'message')
const port = await ask(Y.encodeStateAsUpdate(firstDraft()))
const senders = await Promise.all(Array.from({ length: CONNECTIONS }, () => connect(port)))

const cpuBefore = await cpuMS()
const began = performance.now()
const now = () => performance.now() - began
for (const edit of edits) {
  while (now() < edit.due) await sleep(edit.due - now())
  edit.sent = now()
  senders[edit.writer % CONNECTIONS](edit)
}
const cores = cpuMS().then(cpu => (cpu - cpuBefore) / now())
while (now() < END_MS + DRAIN_MS && edits.some(e => !e.answered)) await sleep(100)

const measured = edits.filter(e => e.due >= WARM_UP_MS)
const percentile = (share, of) => Float64Array.from(measured, of).sort()[Math.floor(share * measured.length)]
const wait = e => e.applied ? e.answered - e.due : Infinity
print({
  ok: edits.every(e => e.applied !== false),
  rate: edits.filter(e => e.answered >= WARM_UP_MS && e.answered < END_MS).length / (END_MS - WARM_UP_MS) * 1000,
  ack_p50_ms: percentile(0.5, wait),
  ack_p99_ms: percentile(0.99, wait),
  late_p99_ms: percentile(0.99, e => e.sent - e.due),
  node_cores: await cores
})
server.kill('SIGKILL')
process.exit()
