package api

func (s *server) poolRoutes() []route {
	return []route{
		{"GET /v1/docs/{doc}/budget", toAccount, unaudited, bySite, s.budget, "budget", "Show a document's budget, and how much of it is used today", budgetParameters, nil, budgetAnswer{}},
		{"PUT /v1/docs/{doc}/budget", toSetBudget, "set_budget", unmarked, s.setBudget, "setBudget", "Cap a day's tokens for a document, and for each agent in it", fenceParameters, budgetLimits{}, budgetLimits{}},
		{"GET /v1/docs/{doc}/spend", toAccount, unaudited, bySite, s.spend, "documentSpend", "Add up a document's charges by day, agent and model", spendParameters, nil, spendAnswer{}},
		{"GET /v1/pool/spend", toRead, unaudited, bySite, s.spend, "spend", "Add up the charges by day, document, agent and model", spendParameters, nil, spendAnswer{}},
		{"GET /v1/pool", toRead, unaudited, byAnswer, s.pool, "pool", "Show one day of the pool", dayParameters, nil, poolAnswer{}},
		{"GET /v1/pool/charges", toReadAll, "export_ledger", bySite, s.charges, "charges", "Stream one day's ledger", ledgerParameters, nil, ledgerMedia},
		{"GET /v1/pool/overruns", toReadAll, "export_ledger", bySite, s.overruns, "overruns", "Stream what one day's model calls cost beyond its ledger", ledgerParameters, nil, ledgerMedia},
		{"GET /v1/pool/holds", toRead, unaudited, byAnswer, s.holds, "holds", "List open holds, in pages", holdsParameters, nil, holdsAnswer{}},
		{"GET /v1/pool/usage", toReadAll, unaudited, byAnswer, s.usage, "usage", "Show one day's spending by site and by agent", dayParameters, nil, usageAnswer{}},
		{"GET /v1/pool/limit", toRead, unaudited, bySite, s.limit, "limit", "Show the pool's limit, as it was last set", []parameter{freshParameter}, nil, limitAnswer{}},
		{"PUT /v1/pool/limit", toAdminister, "set_limit", unmarked, s.setLimit, "setLimit", "Change the pool's limit", fenceParameters, limitRequest{}, limitRequest{}},
		{"GET /v1/pool/caps", toReadAll, unaudited, bySite, s.caps, "listCaps", "List the caps of agents and matters, in pages", capsParameters, nil, capsAnswer{}},
		{"GET /v1/pool/caps/{id}", toRead, unaudited, bySite, s.cap, "cap", "Show a cap, and how much of it is used today", capParameters, nil, capAnswer{}},
		{"PUT /v1/pool/caps/{id}", toAdminister, "set_cap", unmarked, s.setCap, "setCap", "Cap a day's tokens for an agent, for each agent, or for a matter", fenceParameters, capRequest{}, waitingAnswer{}},
		{"GET /v1/pool/prices", toReadAll, unaudited, byPolicy, s.priceList, "listPrices", "List the models that have prices, in pages", priceListParameters, nil, priceListAnswer{}},
		{"GET /v1/pool/prices/{model}", toReadAll, unaudited, byPolicy, s.prices, "prices", "Show a model's prices", []parameter{freshParameter}, nil, pricesAnswer{}},
		{"PUT /v1/pool/prices/{model}", toAdminister, "set_prices", unmarked, s.setPrices, "setPrices", "Replace a model's prices, for the calls that begin from now on", fenceParameters, pricesRequest{}, waitingAnswer{}},
	}
}
