package document

import "io"

// errorOf asks a function that tells a job to give up. It may be nil.
func errorOf(stopped func() error) error {
	if stopped == nil {
		return nil
	}
	return stopped()
}

// stoppableReader fails once its job is to give up.
type stoppableReader struct {
	from    io.Reader
	stopped func() error
}

func (r stoppableReader) Read(data []byte) (int, error) {
	if err := errorOf(r.stopped); err != nil {
		return 0, err
	}
	return r.from.Read(data)
}

// stoppableWriter does the same.
type stoppableWriter struct {
	to      io.Writer
	stopped func() error
}

func (w stoppableWriter) Write(data []byte) (int, error) {
	if err := errorOf(w.stopped); err != nil {
		return 0, err
	}
	return w.to.Write(data)
}
