package entry

import "quillmesh.dev/quillmesh/internal/wire"

// kindFeatures must list a new Kind before it can be logged.
var kindFeatures = wire.Kinds{InBase: 16, Later: []wire.Feature{wire.Events, wire.Visits}}

// Format is the first that has all of the entry. A replica neither logs nor votes for one whose format is off at its node.
func (e *Entry) Format() wire.Format {
	return max(kindFeatures.Feature(int(e.Kind)).Format(), e.Setting.Kind.Feature().Format(),
		e.Op.Format(), e.Edit.Facts.Format(), e.Extension.Format())
}
