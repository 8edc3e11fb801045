package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var (
		query client.SpendQuery
		asCSV bool
	)
	command := &cobra.Command{
		Use: "bill [MONTH]", Short: "Add up a month's model calls in money, by matter", Args: cobra.MaximumNArgs(1),
		Long: `Add up a month's charges in money: this month's, or one such as 2027-01, in UTC.
UNPRICED tokens have no cost: an agent declared them, their call had no usage, or its model had no price when it began.
CSV gives costs in millionths.`,
		Example: `  quillmesh bill 2027-01 --csv > january.csv
  quillmesh bill --matter acme --by for,model`,
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		query.Month = append(args, time.Now().UTC().Format("2006-01"))[0]
		bill, err := c.Bill(ctx, query) // Read before the file, so that a bill that is final is so in the file too.
		if err != nil {
			return err
		}
		if !bill.Final {
			fmt.Fprintln(os.Stderr, "This bill is not final: more may yet be charged to the month.")
		}
		noteHidden(bill.Rows)
		if !asCSV {
			return printBill(bill, query.By)
		}
		file, err := c.SpendCSV(ctx, query)
		if err == nil {
			_, err = os.Stdout.Write(file)
		}
		return err
	}).Flags()
	flags.StringVar(&query.By, "by", "matter", "what tells rows apart: some of matter, for, doc, agent and model")
	flags.StringVar(&query.Matter, "matter", "", "only what was charged in this matter")
	// --csv gives output that a spreadsheet can read. Off because people read this; turn it on for the accounts. See journal/decisions/bills.md.
	flags.BoolVar(&asCSV, "csv", false, "print CSV")
}

func noteHidden(rows []client.SpendRow) {
	if slices.ContainsFunc(rows, func(row client.SpendRow) bool { return row.Hidden > 0 }) {
		fmt.Fprintln(os.Stderr, "What was charged in documents or matters that you may not see is in the row with no names.")
	}
}

func printBill(bill client.Bill, by string) error {
	table, names := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0), strings.Split(by, ",")
	fmt.Fprintln(table, strings.ToUpper(strings.Join(names, "\t"))+"\tTOKENS\tUNPRICED\tCOST")
	var all client.SpendRow
	for _, row := range bill.Rows {
		cells := map[string]string{"matter": row.Matter, "for": row.For, "doc": row.Doc, "agent": row.Agent, "model": row.Model}
		for _, name := range names {
			quoted := strconv.Quote(cmp.Or(cells[name], "-")) // An agent may have chosen it, so it may hold a terminal's escapes.
			fmt.Fprint(table, quoted[1:len(quoted)-1], "\t")
		}
		fmt.Fprintf(table, "%d\t%d\t%s\n", row.Tokens, row.Unpriced, moneyText(row.Cost))
		all.Tokens, all.Unpriced, all.Cost = all.Tokens+row.Tokens, all.Unpriced+row.Unpriced, all.Cost+row.Cost
	}
	fmt.Fprintf(table, "total%s%d\t%d\t%s\n", strings.Repeat("\t", len(names)), all.Tokens, all.Unpriced, moneyText(all.Cost))
	return table.Flush()
}
