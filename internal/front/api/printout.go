package api

import "quillmesh.dev/quillmesh/internal/ops/word"

func (s *server) printout(c *call) error {
	q := c.query()
	choice := c.choice(q.read(c.doc))
	if q.err != nil {
		return q.err
	}
	choice.Fresh = choice.Fresh || choice.At == "" // As for an export.
	answer, err := word.PrintoutOp.Do(&c.req, choice)
	if err == nil {
		err = c.chargeAnswer(len(answer.Bytes))
	}
	if err != nil {
		return err
	}
	c.restsOn(answer.Of.Staleness)
	c.detail = "printout"
	c.begin()
	c.w.Write(answer.Bytes)
	return nil
}
