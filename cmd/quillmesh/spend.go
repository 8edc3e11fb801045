package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var (
		query client.SpendQuery
		asCSV bool
	)
	command := &cobra.Command{
		Use: "spend [DOC]", Short: "Add up the tokens spent, by day, document, agent and model", Args: cobra.MaximumNArgs(1),
		Long: `Add up the tokens spent, by day, document, agent and model.
MEASURED is what the gateway charged for model calls. DECLARED is the rest, for which there is only an agent's word.
With --matter, or by matter or for, CSV also has the input, the cached tokens and the output apart.`,
		Example: `  quillmesh spend --days 30 --by doc
  quillmesh spend merger --days 7 --csv > merger.csv`,
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		if len(args) == 1 {
			query.Doc = args[0]
		}
		if !asCSV {
			return printSpend(ctx, c, query)
		}
		file, err := c.SpendCSV(ctx, query)
		if err == nil {
			_, err = os.Stdout.Write(file)
		}
		return err
	}).Flags()
	flags.StringVar(&query.Day, "day", "", "the start of the last pool day to show, in RFC 3339 (default: today)")
	flags.IntVar(&query.Days, "days", 1, "how many days to show")
	flags.StringVar(&query.By, "by", "doc,agent,model", "what tells a day's rows apart: some of these, matter and for, or just day")
	flags.StringVar(&query.Agent, "agent", "", "only this agent's tokens")
	flags.StringVar(&query.Model, "model", "", "only this model's tokens")
	flags.StringVar(&query.Matter, "matter", "", "only what was charged in this matter")
	// --csv gives output that a spreadsheet can read. Off because people read this; turn it on for the accounts. Not measured; see
	// journal/bugs/0.2/spend-15.md.
	flags.BoolVar(&asCSV, "csv", false, "print CSV")
}

func printSpend(ctx context.Context, c *client.Client, query client.SpendQuery) error {
	rows, err := c.Spend(ctx, query)
	if err != nil {
		return err
	}
	noteHidden(rows)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	billedTo := func(matter, person string) string { // These columns are only for those who ask.
		if !strings.Contains(query.By, "matter") && !strings.Contains(query.By, "for") {
			return ""
		}
		return "\t" + cmp.Or(matter, "-") + "\t" + cmp.Or(person, "-")
	}
	fmt.Fprintln(table, "DAY\tDOC\tAGENT\tMODEL\tTOKENS\tCHARGES\tMEASURED\tDECLARED"+billedTo("MATTER", "FOR"))
	var all client.SpendRow
	for _, row := range rows {
		model := strconv.Quote(cmp.Or(row.Model, "-")) // An agent chose it, so it may hold a terminal's escapes.
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\t%d\t%d%s\n",
			row.Day, cmp.Or(row.Doc, "-"), cmp.Or(row.Agent, "-"), model[1:len(model)-1], row.Tokens, row.Charges, row.Measured, row.Declared,
			billedTo(row.Matter, row.For))
		all.Tokens, all.Charges = all.Tokens+row.Tokens, all.Charges+row.Charges
		all.Measured, all.Declared = all.Measured+row.Measured, all.Declared+row.Declared
	}
	fmt.Fprintf(table, "total\t\t\t\t%d\t%d\t%d\t%d\n", all.Tokens, all.Charges, all.Measured, all.Declared)
	return table.Flush()
}

func init() {
	var limit, agentLimit string
	command := &cobra.Command{
		Use: "budget DOC", Short: "Show or set a document's budget", Args: cobra.ExactArgs(1),
		Long: `Show a document's budget, or set it. A budget caps a day's tokens for the document, and for each agent in it.
It counts what has been spent today already. A cap that is not given stays as it is.`,
		Example: `  quillmesh budget merger --limit 500000 --agent-limit 50000
  quillmesh budget merger --agent-limit none`,
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		read, changes := c.Budget, limit+agentLimit != ""
		if changes {
			read = c.FreshBudget // The cap that is not given is written back.
		}
		budget, err := read(ctx, args[0])
		if err == nil && changes {
			err = cmp.Or(changeCap(&budget.Limit, limit), changeCap(&budget.AgentLimit, agentLimit))
			if err == nil {
				err = c.IfMatch(budget.ETag).SetBudget(ctx, args[0], budget.Limits)
			}
		}
		if err == nil {
			fmt.Printf("day         %s\nlimit       %12s\nagent limit %12s\nused        %12d\n", budget.Day, capText(budget.Limit), capText(budget.AgentLimit), budget.Used)
		}
		if budget.Stale {
			fmt.Fprintln(os.Stderr, "This site is stale: the caps may have changed elsewhere, and more may have been used.")
		}
		return err
	}).Flags()
	flags.StringVar(&limit, "limit", "", `the document's tokens a day, or "none"`)
	flags.StringVar(&agentLimit, "agent-limit", "", `each agent's tokens a day in this document, or "none"`)
}

func changeCap(limit **int64, flag string) error {
	tokens, err := strconv.ParseInt(flag, 10, 64)
	switch {
	case flag == "":
	case flag == "none":
		*limit = nil
	case err != nil:
		return fmt.Errorf(`%q is neither a whole number of tokens nor "none"`, flag)
	default:
		*limit = &tokens
	}
	return nil
}

func capText(limit *int64) string {
	if limit == nil {
		return "none"
	}
	return strconv.FormatInt(*limit, 10)
}
