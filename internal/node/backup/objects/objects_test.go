package objects_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/node/backup/objects"
	"quillmesh.dev/quillmesh/internal/node/backup/objects/objectstest"
)

func open(t *testing.T, place string, keys objects.Keys) objects.Store {
	store, err := objects.Open(place, keys)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestAFolderAndABucketBehaveAlike(t *testing.T) {
	ctx, server := t.Context(), objectstest.Start(t)
	for _, place := range []string{t.TempDir(), server.URL + "/some/prefix"} {
		store, large := open(t, place, objectstest.Keys), bytes.Repeat([]byte("0123456789"), 1<<20)
		err := errors.Join(store.Put(ctx, "a/b/2", []byte("old")), store.Put(ctx, "a/b/2", large), store.Put(ctx, "a/b/1", []byte("x")), store.Put(ctx, "top", []byte("x")),
			store.Put(ctx, "a/b/3", []byte("x")), store.Delete(ctx, "a/b/3"), store.Delete(ctx, "a/never"))
		if got, getErr := store.Get(ctx, "a/b/2"); err != nil || !bytes.Equal(got, large) {
			t.Fatalf("%s: read back %d bytes: %v, %v", place, len(got), err, getErr)
		}
		if _, err := store.Get(ctx, "a/b/3"); !errors.Is(err, objects.ErrMissing) {
			t.Errorf("%s: a deleted object gives %v", place, err)
		}
		for folder, want := range map[string][]string{"": {"a", "top"}, "a": {"b"}, "a/b": {"1", "2"}, "none": nil} {
			if got, err := store.List(ctx, folder); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s: %q lists %q, %v", place, folder, got, err)
			}
		}
	}
	// None of these may pass for a store that has lost an object.
	for _, store := range []objects.Store{
		open(t, filepath.Join(t.TempDir(), "unmounted"), objects.Keys{}),
		open(t, server.URL, objects.Keys{Access: objectstest.Keys.Access, Secret: "wrong"}),
	} {
		_, getErr := store.Get(ctx, "x")
		_, listErr := store.List(ctx, "")
		if putErr := store.Put(ctx, "x", []byte("x")); putErr == nil || listErr == nil || getErr == nil || errors.Is(getErr, objects.ErrMissing) {
			t.Errorf("a store that cannot be reached gives %v, %v and %v", putErr, getErr, listErr)
		}
	}
}

func TestBadPlacesSayWhy(t *testing.T) {
	for place, want := range map[string]string{
		"":                               "name a folder",
		"s3://bucket":                    "https://ENDPOINT/BUCKET",
		"http://127.0.0.1":               "after the endpoint",
		"http://me:hunter2@127.0.0.1/bb": "no keys in it",
		"http://127.0.0.1/bucket":        "QUILLMESH_BACKUP_ACCESS_KEY",
	} {
		if _, err := objects.Open(place, objects.Keys{}); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q gives %v", place, err)
		}
	}
}
