package api

import (
	"math/rand/v2"
	"path"
	"testing"
)

func TestAnAliasOutlastsAProxyAndNamesOnlyItsID(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		letters := make([]byte, 1+random.IntN(8))
		for i := range letters {
			letters[i] = "a./"[random.IntN(3)]
		}
		id := string(letters)
		alias, isKept := aliasOf(id), func(s string) bool { return path.Clean("/list/"+s) == "/list/"+s }
		if !isKept(alias) || idOfAlias(alias) != id || isKept(id) && alias != id {
			t.Fatalf("%q has the alias %q, which names %q", id, alias, idOfAlias(alias))
		}
	}
}
