//go:build !unix

package conns

import (
	"errors"
	"syscall"
)

const canHurry = false

func writeNow(syscall.RawConn, []byte) (int, error) { return 0, errors.ErrUnsupported }
