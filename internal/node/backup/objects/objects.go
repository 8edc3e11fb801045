// Package objects keeps named objects in a folder, or in a bucket of S3-compatible storage.
package objects

import (
	"context"
	"errors"
	"strings"
)

// ErrMissing means that the store has answered, and has no such object.
var ErrMissing = errors.New("it is missing")

// Largest is beyond any object that a node writes. A store refuses to read more.
const Largest = 1 << 30

// HorizonPrefix begins the names of a few small objects, which a folder takes even into its spare room: nothing is deleted until one says so.
const HorizonPrefix = "horizon-"

var errTooLarge = errors.New("it is larger than anything that a node writes")

// Store is safe for concurrent use. Names are paths with slashes.
type Store interface {
	// Put returns once the object is durable. Readers get the old content or the new, whole.
	// A copy of the request may still land afterwards.
	Put(ctx context.Context, name string, content []byte) error
	Get(ctx context.Context, name string) ([]byte, error)
	// List gives the objects and folders that lie directly in a folder, in order, without the folder's name. The top one is "".
	List(ctx context.Context, folder string) ([]string, error)
	// Delete takes a missing object for deleted.
	Delete(ctx context.Context, name string) error
}

// Open takes a folder's path, or a URL of the form https://ENDPOINT/BUCKET/PREFIX. It touches neither.
func Open(place string, keys Keys) (Store, error) {
	switch {
	case place == "":
		return nil, errors.New("name a folder, or a bucket as https://ENDPOINT/BUCKET")
	case strings.Contains(place, "://"):
		return openBucket(place, keys)
	}
	return folder(place), nil
}
