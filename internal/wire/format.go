package wire

import (
	"math"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Format is the layout and meaning of all that a node keeps on disk or sends to another.
// docs/formats.md says which changes need a new one.
type Format int

const (
	// BaseFormat is that of a blank store. Every later one is turned on while the cluster runs.
	BaseFormat = 12
	// NewestFormat is the last that this build reads. It can write any from BaseFormat to this.
	NewestFormat = 14
	// never is the format of whatever names none, so that it cannot be written.
	never = math.MaxInt32
)

// Feature is something that a build of BaseFormat cannot read, or would ignore.
type Feature uint8

const (
	unnamed Feature = iota
	// Base is all that BaseFormat has.
	Base
	// Extensions are the fields that entries, ops and dedup records keep in an Extension.
	Extensions
	// ChosenPlaces is the mark on an object's place that wins over a concurrent move of its former words.
	ChosenPlaces
	// Events need every node to keep the positions in documents' records, and to read what entries say for their sake.
	Events
	// Visits are the places in a document's record that say how much of it each person has seen.
	Visits
	// ChargeDetails are a charge's time, matter and counts, in its op and in the sums of the ledger.
	ChargeDetails
	// Matters are the settings in the policy list, and the shares that let someone suggest.
	Matters
	// Caps are those of agents and matters: their settings, and what ops and books keep for them.
	Caps
	// Prices are the settings that give a model call its cost, and the bills that add those up.
	Prices
	// ClosedDaysApart is a checkpoint whose closed days of the pool's draws are in rows of their own.
	ClosedDaysApart
	// PlacesByLoad is the plan by which a busy site evens out its nodes' work. It stores nothing, but neighbours must plan alike.
	PlacesByLoad
	// ShelvedDetails is a text's image in which the details of conflicts are only in the cold history.
	ShelvedDetails
	// ListIndex is the index of names, titles and times, which an earlier build would neither keep up nor search.
	ListIndex
	// TentativeSettings are the first records of changes in the policy list, which an earlier build would let outlast a later change.
	TentativeSettings
	// BackupsWrittenOnce ends the overwriting of the records in a store of backups, which an earlier build reads under fixed names.
	BackupsWrittenOnce
	// Branches are the timelines that begin when one of two voters is replaced, which an earlier build would take for histories that were wound back.
	Branches
	// AgentsInAnyCase has an agent draw, and be capped, under one key however its name is written. An earlier build would count each spelling apart.
	AgentsInAnyCase
)

// features is the one table of what each format turns on. A released format gets no more rows.
var features = map[Feature]struct {
	name   string // for the client that is refused
	format Format
}{
	unnamed:      {"this", never},
	Base:         {"this", BaseFormat},
	Extensions:   {"a new field of a stored record", 13},
	ChosenPlaces: {"a place that outlasts a concurrent move", 13},
	Events:       {"following events, or mentioning somebody,", 13},
	Visits:       {"keeping what you have seen", 13},

	ChargeDetails:   {"saying whom a model call is for, or spend by matter or by person", 13},
	Matters:         {"a matter, a refiling or a share that lets someone suggest", 13},
	Caps:            {"a cap for an agent or a matter", 13},
	Prices:          {"a price, or a month's bill", 13},
	ClosedDaysApart: {"a checkpoint that writes each closed day once", 13},
	PlacesByLoad:    {"placing shards by their load", 13},
	ShelvedDetails:  {"keeping the details of conflicts on the disk", 13},
	ListIndex:       {"a list in another order than by name", 13},

	TentativeSettings:  {"a change of a setting that gives way unless it is answered", 14},
	BackupsWrittenOnce: {"a store of backups in which nothing is overwritten", 14},
	Branches:           {"new names for versions after a voter is replaced", 14},
	AgentsInAnyCase:    {"one cap for an agent's name in any case", 14},
}

// Format is the one that turns the feature on.
func (f Feature) Format() Format {
	if f == Base {
		return BaseFormat // Every edit asks.
	}
	if row, ok := features[f]; ok {
		return row.format
	}
	return never
}

// Has reports whether a feature may be written while this format is on.
func (on Format) Has(f Feature) bool { return on >= f.Format() }

// Require returns nil if the format has the feature, and otherwise the refusal for a client that asked for it.
func (on Format) Require(f Feature) *problem.Error {
	switch {
	case on.Has(f):
		return nil
	case f.Format() == never:
		return problem.New(problem.Internal, "no format can store this, so nothing was done: report it as a bug")
	}
	return problem.New(problem.FormatOff, `%s needs format %d, and format %d is on: `+
		`ask the operator to run "quillmesh finish-upgrade %[2]d"`, features[f].name, f.Format(), on)
}

// Kinds says which feature each value of a stored enumeration belongs to.
// A value that it leaves out is in no format, so a new one cannot be written until it is listed.
type Kinds struct {
	InBase int       // how many BaseFormat has. It is a number that never changes.
	Later  []Feature // of the values after those, in order
}

// Feature is the one that a value belongs to.
func (k Kinds) Feature(kind int) Feature {
	switch {
	case kind < k.InBase:
		return Base
	case kind-k.InBase < len(k.Later):
		return k.Later[kind-k.InBase]
	}
	return unnamed
}

// Switch holds the format that is on at one node. It starts at BaseFormat, and is safe for concurrent use.
type Switch struct{ beyondBase atomic.Int64 }

// On is the format that the node may write.
func (s *Switch) On() Format { return BaseFormat + Format(s.beyondBase.Load()) }

// TurnOn is for the node, once its store has the format's stamp.
func (s *Switch) TurnOn(format Format) { s.beyondBase.Store(int64(format - BaseFormat)) }
