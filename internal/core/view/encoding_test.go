package view

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// fill gives every field a value that is not zero, so that one which the codec forgets is missed.
func fill(v reflect.Value, random *rand.Rand) {
	switch v.Interface().(type) {
	case mesh.SiteSet:
		v.SetUint(uint64(mesh.Everyone))
		return
	case mesh.Site:
		v.SetUint(2)
		return
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random)
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), random)
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), random)
		}
	default:
		v.SetUint(random.Uint64()>>3 | 1)
	}
}

func filled[T any]() *T {
	value := new(T)
	fill(reflect.ValueOf(value).Elem(), rand.New(rand.NewPCG(1, 2)))
	return value
}

func checkReadsBack[T any](t *testing.T, write func(*T, *wire.Writer), read func(*wire.Reader) T) {
	sent := filled[T]()
	var w wire.Writer
	write(sent, &w)
	r := wire.NewReader(w)
	if got := read(r); r.End() != nil || !reflect.DeepEqual(&got, sent) {
		t.Errorf("sent %+v\ngot  %+v, %v", *sent, got, r.Err())
	}
}

// Between them, these two hold every record of the package.
func TestEveryFieldReadsBack(t *testing.T) {
	checkReadsBack(t, (*Promises).Write, ReadPromises)
	checkReadsBack(t, (*Handoff).Write, ReadHandoff)
}

// If this fails, sites that run different builds would propose different ballots for the same view change.
func TestTheDigestNeverChanges(t *testing.T) {
	p := Proposal{
		Members: mesh.Everyone, Voters: Voters{3, Ballot{Round: 4, Digest: 5}}, Founding: true, Secret: Secret{6, 7},
		Fingerprints: [...]Fingerprint{{
			Incarnation: 8, Promised: Ballot{Round: 9}, Installed: Ballot{Round: 10}, Voters: Ballot{Round: 11}, Pledge: 5, MovedTo: 12,
		}, {}, {Incarnation: 13}},
		Registrations: [...]Registration{{}, {Incarnation: 14, Disk: 15, Since: Ballot{Round: 16}}, {}},
	}
	if got, want := p.digest(), uint64(0x8e73d95d884a63a5); got != want {
		t.Errorf("the digest is %#x, and has always been %#x", got, want)
	}
}
