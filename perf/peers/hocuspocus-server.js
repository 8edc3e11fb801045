// Hocuspocus with its default settings and no database. Started by hocuspocus-load.js, which sends the first draft.
import { once } from 'node:events'
import { Server } from '@hocuspocus/server'
import * as Y from 'yjs'

process.on('disconnect', () => process.exit())
process.send('started')
const [draft] = await once(process, 'message')
const server = new Server({
  address: '127.0.0.1',
  port: 0,
  quiet: true,
  async onLoadDocument ({ document }) { Y.applyUpdate(document, draft) }
})
await server.listen()
process.send(server.address.port)
process.on('message', () => process.send(process.cpuUsage()))
