package prose

import "strings"

var (
	parties = strings.Fields(`Buyer Seller Company Guarantor Lender Borrower Agent Trustee Licensor Licensee Supplier
		Customer Contractor Operator Landlord Tenant Insurer Auditor Purchaser Vendor Sponsor Custodian Arranger
		Consultant Distributor Employer Engineer Investor Issuer Manager Owner Receiver Subsidiary Surety Carrier Expert`)
	modals = strings.Split(`shall,shall,shall,may,may,must,will,shall not,may not,shall promptly,need not,agrees to,`+
		`undertakes to,is entitled to,shall use reasonable efforts to,may at its own cost`, ",")
	verbs = strings.Fields(`accept acquire adjust administer allocate amend appoint appraise approve arrange assess assign
		assume audit authorise calculate cancel certify charge collect commission complete confirm consolidate contest
		convert convey correct deduct defend defer deliver demand deposit determine discharge disclose dispute distribute
		document endorse enforce evaluate examine exchange exclude execute exercise extend file finance forfeit fund
		furnish grant guarantee hold honour identify implement indemnify inspect install insure investigate issue keep
		lease license limit lodge maintain manage measure modify monitor negotiate notarise novate obtain offset operate
		perform permit pledge postpone prepare preserve procure produce protect provide publish purchase ratify recall
		receive reconcile record recover redeem reduce refinance refund register reimburse reinstate reject release remedy
		remit remove renew repair repay replace report request rescind reserve restate restore restrict retain return
		review revise revoke safeguard satisfy secure segregate settle sign store sublet submit subordinate substitute
		supervise supply surrender suspend terminate test transfer underwrite update validate value vary verify waive withhold`)
	adjectives = strings.Fields(`accrued actual additional adequate adverse affected aggregate agreed alternative ancillary
		annual applicable appropriate approved assigned audited available binding certified collateral commercial
		comparable competent complete compulsory conditional confidential consequential consolidated contingent continuing
		contractual corporate current customary defective deferred designated direct disclosed disputed domestic due
		effective electronic eligible environmental equitable equivalent essential estimated excess excluded exclusive
		existing expired express external final financial fixed floating foreign formal further future general gross
		incidental independent indirect initial insured intangible interim internal irrevocable joint late latent lawful
		legal limited local mandatory material maximum minimum monthly mutual necessary net nominal ordinary original
		outstanding overdue partial pending periodic permanent permitted perpetual personal preliminary prepaid prior
		professional proposed proprietary provisional public qualified quarterly reasonable registered regulatory related
		relevant remaining residual restricted revised scheduled secured senior separate special specified standard
		statutory subsequent substantial supplemental surplus taxable technical temporary unpaid unsecured valid written`)
	nouns = strings.Fields(`accounts acknowledgements acquisitions adjustments advances affidavits allowances amendments
		amounts annexes appeals applications appointments appraisals approvals arrears assets assignments assurances audits
		awards balances benefits bids bonds bonuses books borrowings breaches budgets buildings cargoes certificates
		charges claims commissions commitments components concessions conditions consents consignments contracts
		contributions controls copies copyrights costs covenants credits damages databases debentures debts declarations
		deductions deeds defaults defects deliverables deposits designs directions disbursements disclosures discounts
		disputes distributions dividends documents drafts drawings duties earnings easements emissions encumbrances
		entitlements estimates exclusions exemptions exhibits expenses exports facilities fees filings findings fines
		fixtures forecasts franchises funds goods grants guarantees holdings imports improvements indemnities inspections
		instalments instructions instruments interests inventions inventories investments invoices judgments leases levies
		liabilities licences liens loans losses manuals margins materials milestones minutes mortgages notes notices
		objections obligations offers opinions options orders patents payments penalties pensions permits plans pledges
		policies powers premises premiums prices privileges procedures proceedings proceeds products profits proposals
		provisions purchases quotations rates rebates receipts receivables records refunds registers releases remedies
		renewals rents repairs reports representations requests reserves resolutions returns revenues rights risks
		royalties salaries samples schedules securities services settlements shares shipments specifications statements
		subcontracts subsidies sums supplies surveys systems tariffs taxes tenders terms titles trademarks transactions
		transfers undertakings valuations variations vehicles vessels wages waivers warranties works`)
	links = strings.Split(`of,for,under,against,from,with,in,on,concerning,including,excluding,covering,affecting,`+
		`arising from,relating to,subject to,other than,net of,together with,in place of,secured by,listed in`, ",")
	determiners = strings.Fields(`the the the all any its such those their no`)
	states      = strings.Fields(`accurate agreed approved audited available cancelled certified complete current defective
		delayed delivered disputed due enforceable exceeded exhausted impaired incomplete insured invalid lawful lost
		misleading overdue paid payable recorded refused released renewed revoked satisfied secured settled unpaid void`)
	conjunctions = strings.Split(`if,unless,until,while,once,where,whenever,although,because,provided that,so long as`, ",")
	periods      = strings.Split(`days,days,business days,weeks,months,hours`, ",")
	months       = strings.Fields(`January February March April May June July August September October November December`)
	currencies   = strings.Fields(`€ £ $ ¥ CHF NOK SEK`)
	syllables    = strings.Fields(`al an ar ash bar bel berg bro by cal car dal den dor dun el en er fal fen ford gar glen
		hal ham har holm in is kel kes kir lan ler lin lund mar mer mon moor nes nor ol or par pen quin ran rel ros
		sal sel stad sun tar ten thor ton ul val var ven vik wel wick win yar zel ø é`)
	firms = strings.Fields(`Ltd plc LLP Inc GmbH AS AB Oy SA BV Holdings Partners Bank Trust`)
)
