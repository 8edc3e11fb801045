package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

// priceFlags are amounts of the firm's currency, for a million tokens.
type priceFlags struct{ from, input, cacheRead, cacheWrite, output string }

func init() {
	var f priceFlags
	command := &cobra.Command{
		Use: "price [MODEL]", Short: "List the models' prices, or add one", Args: cobra.MaximumNArgs(1),
		Long: `List the models' prices, or add one. Amounts are in the firm's currency, for a million tokens.
A call costs what the price was when it began. A later price never changes that, whatever its --from.`,
		Example: `  quillmesh price large-1 --input 3 --cache-read 0.30 --cache-write 3.75 --output 15`,
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		changes := f != priceFlags{}
		switch {
		case len(args) == 0 && changes:
			return errors.New("give the model's name")
		case len(args) == 0:
			all, err := c.AllPrices(ctx)
			return printPrices(all.Items, err)
		}
		found, etag, err := c.Prices(ctx, args[0])
		if !changes || err != nil {
			return printPrices([]client.ModelPrices{found}, err)
		}
		atOnce := time.Unix(0, 0) // for a model's first price
		if len(found.Prices) > 0 {
			if atOnce, err = c.Now(ctx); err != nil {
				return err
			}
		}
		added, err := f.price(atOnce)
		if err != nil {
			return err
		}
		kept := slices.DeleteFunc(found.Prices, func(p client.Price) bool { return p.From.Equal(added.From) })
		return printWaiting(c.IfMatch(etag).SetPrices(ctx, args[0], append(kept, added)))
	}).Flags()
	flags.StringVar(&f.from, "from", "", "when it begins to hold, as a date or in RFC 3339 (default: at once)")
	flags.StringVar(&f.input, "input", "", "the `amount` for input that is not cached")
	flags.StringVar(&f.cacheRead, "cache-read", "", "the `amount` for input that is read from the provider's cache (default: as --input)")
	flags.StringVar(&f.cacheWrite, "cache-write", "", "the `amount` for input that is written to it (default: as --input)")
	flags.StringVar(&f.output, "output", "", "the `amount` for output")
}

// price holds from the given time, unless the flags have another.
func (f priceFlags) price(from time.Time) (p client.Price, err error) {
	if f.from != "" {
		if from, err = time.Parse(time.DateOnly, f.from); err != nil {
			from, err = time.Parse(time.RFC3339, f.from)
		}
	}
	if err != nil || f.input == "" || f.output == "" {
		return p, errors.New("give --input and --output, and any --from as 2027-02-01 or in RFC 3339")
	}
	p.From, p.ZeroIsFree = from.UTC().Truncate(time.Second), true
	return p, cmp.Or(parseMoney(&p.Input, f.input), parseMoney(&p.Output, f.output),
		parseMoney(&p.CacheRead, cmp.Or(f.cacheRead, f.input)), parseMoney(&p.CacheWrite, cmp.Or(f.cacheWrite, f.input)))
}

var moneyPattern = regexp.MustCompile(`^(\d{1,7})(?:\.(\d{1,6}))?$`)

func parseMoney(millionths *int64, amount string) (err error) {
	parts := moneyPattern.FindStringSubmatch(amount)
	if parts == nil {
		return fmt.Errorf("%q is no amount: write it as 3 or 0.25, with up to six decimal places", amount)
	}
	*millionths, err = strconv.ParseInt(parts[1]+(parts[2] + "000000")[:6], 10, 64)
	return err
}

// moneyText is exact, and has at least two decimal places.
func moneyText(millionths int64) string {
	text := fmt.Sprintf("%d.%06d", millionths/1e6, millionths%1e6)
	return text[:len(text)-4] + strings.TrimRight(text[len(text)-4:], "0")
}

func printPrices(models []client.ModelPrices, err error) error {
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MODEL\tFROM\tINPUT\tCACHE READ\tCACHE WRITE\tOUTPUT")
	for _, m := range models {
		for _, p := range m.Prices {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s%s\n",
				m.Model, p.From.Format(time.RFC3339), moneyText(p.Input), moneyText(p.CacheRead), moneyText(p.CacheWrite), moneyText(p.Output), raceNote(m.Conflict))
		}
	}
	return table.Flush()
}
