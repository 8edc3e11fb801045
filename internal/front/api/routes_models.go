package api

import "quillmesh.dev/quillmesh/internal/front/gateway"

func (s *server) modelRoutes() []route {
	return []route{
		{"POST /v1/docs/{doc}" + gateway.OpenAI.Route, toReserve, unaudited, unmarked, s.callModel(gateway.OpenAI), "callOpenAI", "Call a model by OpenAI's chat completions, at the pool's cost", []parameter{forParameter}, providersOwn{}, providersOwn{}},
		{"POST /v1/docs/{doc}" + gateway.Anthropic.Route, toReserve, unaudited, unmarked, s.callModel(gateway.Anthropic), "callAnthropic", "Call a model by Anthropic's messages, at the pool's cost", []parameter{forParameter}, providersOwn{}, providersOwn{}},
		{"POST /v1/docs/{doc}" + gateway.Responses.Route, toReserve, unaudited, unmarked, s.callModel(gateway.Responses), "callResponses", "Call a model by OpenAI's Responses, at the pool's cost", []parameter{forParameter}, providersOwn{}, providersOwn{}},
		{"POST /v1/docs/{doc}" + gateway.ResponsesCount.Route, toReserve, unaudited, unmarked, s.callModel(gateway.ResponsesCount), "countOpenAI", "Have OpenAI count a request's input, at no cost", nil, providersOwn{}, providersOwn{}},
		{"POST /v1/docs/{doc}" + gateway.AnthropicCount.Route, toReserve, unaudited, unmarked, s.callModel(gateway.AnthropicCount), "countAnthropic", "Have Anthropic count a request's input, at no cost", nil, providersOwn{}, providersOwn{}},
	}
}
