package mcp

import "quillmesh.dev/quillmesh/internal/ops/tokens"

// payment is how a tool that changes the text is paid for.
type payment struct {
	Tokens      *int64 `json:"tokens,omitempty" jsonschema:"what the work truly cost; required, unless the reservation is a model call's"`
	Reservation string `json:"reservation,omitempty" jsonschema:"the hold or the model call that this settles"`
}

// cost gives the tokens to declare. The gateway has measured a model call's. Nobody else can know them, so silence must not make work free.
func (p payment) cost() (int64, error) {
	switch {
	case p.Tokens != nil:
		return *p.Tokens, nil
	case tokens.NamesCall(p.Reservation):
		return 0, nil
	}
	return 0, badInput("give tokens, which is what the work truly cost, or the reservation of a model call")
}
