package pins

import (
	"encoding/binary"
)

// fields reads a pin's data without copying it. Past the end, or after a bad field, every read gives zero.
type fields string

func (f *fields) uint() (n uint64) {
	for i := 0; i < len(*f) && i < binary.MaxVarintLen64; i++ {
		n |= uint64((*f)[i]&0x7f) << (7 * i)
		if (*f)[i] < 0x80 {
			*f = (*f)[i+1:]
			return n
		}
	}
	*f = ""
	return 0
}

func (f *fields) int() int { return int(f.uint() & (1<<31 - 1)) }

// count reads the length of a list whose elements take a byte at least.
func (f *fields) count() int {
	n := f.int()
	return min(n, len(*f))
}

func (f *fields) text() string {
	n := f.count()
	s := string((*f)[:n])
	*f = (*f)[n:]
	return s
}

func (f *fields) props() Props {
	n := f.count()
	if n == 0 {
		return nil
	}
	p := make(Props, n)
	for range n {
		key := f.text()
		p[key] = f.text()
	}
	return p
}
