package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

// overload has a rig's gates refuse the writers whose names end in "heavy". It returns the edits that were read in full, and those that were only glanced at.
func (r *rig) overload() (read, glanced *[]docs.Edit) {
	read, glanced = new([]docs.Edit), new([]docs.Edit)
	shed := func(edit *docs.Edit) error {
		if strings.Contains(edit.ID, "heavy:") {
			return problem.New(problem.Overloaded, "too busy")
		}
		return nil
	}
	docs.ShedOp.Substitute(r.server.table, func(_ context.Context, edit *docs.Edit) (dispatch.None, error) {
		*glanced = append(*glanced, *edit)
		return dispatch.None{}, shed(edit)
	})
	docs.EditsOp.Substitute(r.server.table, func(_ context.Context, edits []docs.Edit) (outcomes []docs.Outcome, _ error) {
		for _, edit := range edits {
			*read, outcomes = append(*read, edit), append(outcomes, docs.Outcome{Err: shed(&edit)})
		}
		return outcomes, nil
	})
	return read, glanced
}

// keepOverloaded spares a test the second for which one refusal counts.
func (r *rig) keepOverloaded() { r.server.shed.until.Store(1 << 62) }

const restOfEdit = `"base":"v1","tokens":5,"patches":[{"at":0,"insert":"x"}]`

func TestAnOverloadedNodeParsesNoEditThatItRefuses(t *testing.T) {
	r := newSecureRig(t)
	r.put("secret", "x")
	read, glanced := r.overload()
	bot := r.as("bot", auth.Agent, "contract*")
	edit := func(doc, id string) string { return fmt.Sprintf(`{"doc":%q,"id":%q,%s}`, doc, id, restOfEdit) }
	if r.batch(bot, edit("contract", "bot/light:1")); len(*glanced) > 0 || r.server.shed.until.Load() != 0 {
		t.Fatal("a node that had refused nothing took itself for overloaded")
	}
	if r.batch(bot, edit("contract", "bot/heavy:1")); r.server.shed.until.Load() == 0 {
		t.Fatal("a refusal was not noted")
	}

	r.keepOverloaded()
	*read = nil
	var statuses []float64
	for _, result := range r.batch(bot,
		edit("contract", "bot/heavy:2"),
		edit("contract", "bot/light:2"),
		`{ "id" : "bot/heavy:3", "doc" : "contract", `+restOfEdit+`}`,
		edit("secret", "bot/heavy:4"), // Nobody learns that a document is busy who may not edit it.
		`{"reason":"\"id\":\"bot/heavy:5\"","doc":"contract","id":"bot/light:3",`+restOfEdit+`}`,
		`{"x":{"doc":"contract"},"doc":"secret","id":"bot/light:4",`+restOfEdit+`}`, // A glance that misreads grants nothing.
		`{"doc":"contract","id":"bot/h\u0065avy:6",`+restOfEdit+`}`,
	) {
		statuses = append(statuses, result["status"].(float64))
	}
	var ids []string
	for _, edit := range *read {
		ids = append(ids, edit.ID)
	}
	if !slices.Equal(statuses, []float64{503, 200, 503, 403, 200, 403, 503}) || !slices.Equal(ids, []string{"bot/light:2", "bot/light:3", "bot/heavy:6"}) {
		t.Errorf("the statuses were %v, and these were parsed: %q", statuses, ids)
	}
}

// The gates weigh an edit by these fields, so a glance must find the writer that the parser would.
func TestAGlanceFindsTheSameWriterAsTheParser(t *testing.T) {
	secure, open := newSecureRig(t), newRig(t, Options{})
	for _, c := range []struct {
		rig            *rig
		header, fields string
	}{
		{secure.rig, secure.as("bot", auth.Agent, "*"), `"id":"bot/7:1","tokens":5`},
		{secure.rig, secure.as("ann", auth.Editor, "*"), `"id":"ann/a-uuid","tokens":0`},
		{open, "", `"id":"ann:1"`},
		{open, "", `"id": "a-uuid", "author": "Ann", "tokens": 90`},
	} {
		read, glanced := c.rig.overload()
		c.rig.keepOverloaded()
		c.rig.batch(c.header, `{"doc":"contract",`+c.fields+`,"base":"v1","patches":[{"at":0}]}`)
		if len(*read) != 1 || len(*glanced) != 1 {
			t.Fatalf("%s was read %d times, and glanced at %d times", c.fields, len(*read), len(*glanced))
		}
		if a, b := (*read)[0], (*glanced)[0]; a.Doc != b.Doc || a.ID != b.ID || a.Author != b.Author || a.Connection != b.Connection {
			t.Errorf("%s was read as %+v, and taken for %+v", c.fields, a, b)
		}
	}
}
