//go:build !linux

package seal

import "errors"

func Open(string) (*Seal, error) { return nil, errors.New("that needs Linux") }

func Remove(string) error { return nil }

func (s *Seal) sweep(uint64) {}
