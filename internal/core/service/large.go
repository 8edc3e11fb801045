package service

import (
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// large is a large edit on its way to the log. Its patches are packed into a chunk, in a job. Once the edit
// is known to fit, the chunk goes to every site's disk. Then the edit is logged, and its entry names the chunk.
type large struct {
	payload  *document.Payload // nil until it has been packed
	id       chunk.ID
	data     []byte // until it has been pushed
	pushedAt mesh.Moment
	pushedTo mesh.SiteSet
}

var errTravelling = problem.New(problem.Overloaded, "this large edit took too long to reach the other sites: send the same request again")

func (l *large) pushed() bool { return l != nil && !l.pushedAt.IsZero() }

// pack compresses a large edit, and hashes it unless the call has its key. Its payer is charged for that, though the edit may yet be refused.
func (s *Service) pack(c *call, edit *Edit, base mesh.Vector) *problem.Error {
	resources := s.config.Resources
	l, own, key, size, nonce := new(large), signer{secret: s.signer.secret}, c.key, c.size, s.config.Random()
	c.large = l
	s.config.Start(job.Compute, func() job.Result {
		var (
			payload *document.Payload
			data    []byte
		)
		_, cost := resources.Measure(func() {
			encoded := make(wire.Writer, 0, size.Bytes()+32)
			document.WriteBody(&encoded, edit.body())
			if key == 0 {
				key = own.keyOfEncoded(edit, base, encoded)
			}
			payload, data = document.PackPayload(encoded, size, nonce)
		})
		return job.Result{Then: func() {
			resources.Charge(edit.payer(), cost, s.now())
			l.payload, l.id, l.data, c.key = payload, chunk.ID{Doc: edit.Doc, Ref: payload.Ref}, data, key
			s.Wake()
		}}
	})
	return errTravelling
}

func (s *Service) push(c *call, edit *Edit) *problem.Error {
	l := c.large
	s.config.Resources.Charge(edit.payer(), c.size.Time(), s.now())
	s.config.Resources.CountWrite(edit.payer(), len(l.data)) // The edit may yet be refused, and never be applied.
	s.config.Payloads.Push(l.id, l.data, s.Wake)
	l.data, l.pushedAt, l.pushedTo = nil, mesh.At(s.now()), s.config.Log.Heard()
	return errTravelling
}

// travelling reports whether an edit must still wait for its pins, or for its payload. That must be on this disk. It is only better
// if it is on the others too, since a site that lacks it takes no more of this site's log until it has fetched it.
func (s *Service) travelling(c *call) bool {
	l := c.large
	if !l.pushed() {
		return c.planning.isUnderWay() || l != nil && l.payload == nil
	}
	here, elsewhere := s.config.Payloads.Saved(l.id)
	awaited := l.pushedTo & s.config.Log.Heard() &^ elsewhere
	return !here || awaited != 0 && s.now().Since(l.pushedAt) < s.config.PayloadWait
}
