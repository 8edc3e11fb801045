package wire

// Extension is the encoded protobuf message in which a stored record keeps the fields that its own codec lacks.
// A bit in the record says that it has one, so an empty one takes no room, and leaves the record as BaseFormat has it.
//
// Its bytes are stored and passed on whole. So a build keeps a field that it does not know, and does not act on it.
type Extension string

// Format is the first in which a record can have this extension.
func (e Extension) Format() Format {
	if e == "" {
		return BaseFormat
	}
	return Extensions.Format()
}

// Extension writes one that is not empty.
func (w *Writer) Extension(e Extension) { w.Text(string(e)) }

// Extension undoes the Writer's.
func (r *Reader) Extension() Extension {
	e := Extension(r.Text())
	if e == "" {
		r.Fail()
	}
	return e
}
