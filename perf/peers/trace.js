// Reads what ../trace.go wrote into the folder named by the first argument.
import fs from 'node:fs'

const dir = process.argv[2]
const file = fs.readFileSync(`${dir}/edits.tsv`)

export const contract = fs.readFileSync(`${dir}/contract.txt`, 'utf8')

// Yields the edits in batches, so that parsing can be kept out of the time.
export function * batches (size) {
  for (let from = 0; from < file.length;) {
    const batch = []
    while (batch.length < size && from < file.length) {
      const to = file.indexOf('\n', from)
      const [writer, at, remove, insert] = file.utf8Slice(from, to).split('\t')
      batch.push({ writer: +writer, at: +at, remove: +remove, insert })
      from = to + 1
    }
    yield batch
  }
}

export function print (figures) {
  const show = x => x === Infinity ? 'never' : typeof x === 'number' ? +x.toFixed(2) : x
  console.log(Object.entries(figures).map(([name, x]) => `${name}=${show(x)}`).join(' '))
}
