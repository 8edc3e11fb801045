package wordfile

import (
	"sync"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Beside does some work while its caller does other work. The caller must wait for it.
func Beside[T any](work func() (T, error)) (wait func() (T, error)) {
	wait = sync.OnceValues(func() (result T, _ error) {
		err := problem.Surviving(func() (err error) {
			result, err = work()
			return err
		})
		return result, err
	})
	go wait()
	return wait
}
