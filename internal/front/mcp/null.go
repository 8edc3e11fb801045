package mcp

import (
	"bytes"
	"context"
	"io"

	"github.com/go-json-experiment/json/jsontext"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

// takeNullForAbsent drops a tool's arguments that are null, before the library holds them against its schema.
// A model that must give every argument writes null for those that it does not want.
func takeNullForAbsent(next sdk.MethodHandler) sdk.MethodHandler {
	return func(ctx context.Context, method string, request sdk.Request) (sdk.Result, error) {
		if call, isCall := request.(*sdk.CallToolRequest); isCall && call.Params != nil {
			// The tool refuses what is not valid.
			if given, err := withoutNullFields(call.Params.Arguments); err == nil {
				call.Params.Arguments = given
			}
		}
		return next(ctx, method, request)
	}
}

// withoutNullFields drops them at any depth.
func withoutNullFields(value []byte) ([]byte, error) {
	var kept bytes.Buffer
	from, to := jsontext.NewDecoder(bytes.NewBuffer(value)), jsontext.NewEncoder(&kept)
	for {
		token, err := from.ReadToken()
		if err == io.EOF {
			return kept.Bytes(), nil
		} else if err != nil {
			return nil, err
		}
		token = token.Clone()
		within, tokens := from.StackIndex(from.StackDepth())
		if isName := within == '{' && tokens%2 == 1; isName && from.PeekKind() == 'n' {
			err = from.SkipValue()
		} else {
			err = to.WriteToken(token)
		}
		if err != nil {
			return nil, err
		}
	}
}
