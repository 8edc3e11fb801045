package pool

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"quillmesh.dev/quillmesh/internal/wire"
)

// Details are what a bill needs of a charge, and that could not be found out later. They are the op's Extension.
// A charge from before format 13 has none.
type Details struct {
	UnixMS int64  // of the hold, or of an edit that has none
	Matter string // only if the document had been refiled by then: otherwise its name says
	For    string // on whose behalf a model was called, on the agent's word
	Counts Counts
	Rates  Rates // of its model, when the call began
}

// Counts are a model call's tokens, by the rate at which a provider bills them. Input leaves out the cached ones.
type Counts struct{ Input, CacheRead, CacheWrite, Output int64 }

// Total adds up the four.
func (c Counts) Total() int64 { return c.Input + c.CacheRead + c.CacheWrite + c.Output }

// Plus adds each to its like.
func (c Counts) Plus(d Counts) Counts {
	return Counts{c.Input + d.Input, c.CacheRead + d.CacheRead, c.CacheWrite + d.CacheWrite, c.Output + d.Output}
}

// Between gives the counts of a call's tokens in [from, to), with its output last.
// So what the pool could not cover comes off the output first, and a charge's counts add up to the charge.
func (c Counts) Between(from, to int64) Counts {
	var start int64
	for _, count := range []*int64{&c.Input, &c.CacheRead, &c.CacheWrite, &c.Output} {
		end := start + *count
		*count, start = max(min(end, to)-max(start, from), 0), end
	}
	return c
}

// The fields of the protobuf message. Every paid edit has one, so it is read and written without reflection.
const (
	fieldUnixMS protowire.Number = iota + 1
	fieldMatter
	fieldFor
	fieldInput
	fieldCacheRead
	fieldCacheWrite
	fieldOutput
	fieldInputRate
	fieldCacheReadRate
	fieldCacheWriteRate
	fieldOutputRate
	fieldRatesKnown
	fieldAgentCap // These four are not Details: see cap_revived.go.
	fieldMatterCap
	fieldTimeline
	fieldShrunk
)

// Extension leaves out what is zero. Two that are joined read as one that has the fields of both.
func (d Details) Extension() wire.Extension {
	b := make([]byte, 0, 64)
	for field, number := range d.numbers() {
		if number != nil && *number != 0 {
			b = protowire.AppendVarint(protowire.AppendTag(b, protowire.Number(field), protowire.VarintType), uint64(*number))
		}
	}
	for field, text := range d.texts() {
		if text != nil && *text != "" {
			b = protowire.AppendString(protowire.AppendTag(b, protowire.Number(field), protowire.BytesType), *text)
		}
	}
	if d.Rates.Known {
		b = protowire.AppendVarint(protowire.AppendTag(b, fieldRatesKnown, protowire.VarintType), 1)
	}
	return wire.Extension(b)
}

func (d *Details) numbers() [fieldOutputRate + 1]*int64 {
	c, r := &d.Counts, &d.Rates
	return [...]*int64{
		fieldUnixMS: &d.UnixMS, fieldInput: &c.Input, fieldCacheRead: &c.CacheRead, fieldCacheWrite: &c.CacheWrite, fieldOutput: &c.Output,
		fieldInputRate: &r.Input, fieldCacheReadRate: &r.CacheRead, fieldCacheWriteRate: &r.CacheWrite, fieldOutputRate: &r.Output,
	}
}

func (d *Details) texts() [fieldFor + 1]*string {
	return [...]*string{fieldMatter: &d.Matter, fieldFor: &d.For}
}

// DetailsIn skips the fields of a later build, and stops at one that it cannot read.
func DetailsIn(e wire.Extension) (d Details) {
	numbers, texts := d.numbers(), d.texts()
	for field, v := range fieldsOf(e) {
		switch kind, value := v.kind, v.bytes; {
		case kind == protowire.VarintType && int(field) < len(numbers) && numbers[field] != nil:
			number, _ := protowire.ConsumeVarint(value)
			*numbers[field] = int64(number)
		case field == fieldRatesKnown:
			d.Rates.Known = true
		case kind == protowire.BytesType && int(field) < len(texts) && texts[field] != nil:
			text, _ := protowire.ConsumeBytes(value)
			*texts[field] = string(text)
		}
	}
	return d
}

type fieldValue struct {
	kind  protowire.Type
	bytes []byte
}

func fieldsOf(e wire.Extension) iter.Seq2[protowire.Number, fieldValue] {
	return func(yield func(protowire.Number, fieldValue) bool) {
		for b := []byte(e); len(b) > 0; {
			field, kind, size := protowire.ConsumeField(b)
			if size < 0 || !yield(field, fieldValue{kind, b[protowire.SizeTag(field):size]}) {
				return
			}
			b = b[size:]
		}
	}
}

// without takes a run of fields out of an extension.
func without(e wire.Extension, first, last protowire.Number) (rest wire.Extension) {
	for field, v := range fieldsOf(e) {
		if field < first || field > last {
			rest += wire.Extension(append(protowire.AppendTag(nil, field, v.kind), v.bytes...))
		}
	}
	return rest
}

// WithDetails adds to what the op has. One that makes no charge, now or later, keeps none, and a charge that has its hold's keeps those.
func (op Op) WithDetails(e wire.Extension) Op {
	if op.kind == opHold || op.kind == opOwe || op.kind == opReport || op.kind == opCharge && op.Tokens > 0 && without(op.Extension, fieldUnixMS, fieldRatesKnown) == op.Extension {
		op.Extension += e
	}
	return op
}
