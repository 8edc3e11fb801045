//go:build !unix

package api

func fileLimit() int { return manyFiles }
