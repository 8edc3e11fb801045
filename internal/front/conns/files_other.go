//go:build !unix

package conns

func fileLimit() int { return manyFiles }
