package client

import "context"

// Unshown is what flat text does not say of some words, though it changes their meaning.
type Unshown struct {
	From  int    `json:"from"`
	To    int    `json:"to"`
	Kind  string `json:"kind" jsonschema:"raised, lowered, struck_out, or reference if its words are out of date"`
	Value string `json:"value,omitempty" jsonschema:"what that reference reads in a Word file"`
}

// Unshown lists that for a range of a version. It costs a read of the structure.
func (c *Client) Unshown(ctx context.Context, doc, version string, r Range) (all []Unshown, err error) {
	const fewParagraphs, mostParagraphs = 100, 5000 // Plain text should cost only a short page.
	isKnown := map[Unshown]bool{}
	add := func(u Unshown) {
		if u.From < r.To && r.From < u.To && !isKnown[u] {
			all, isKnown[u] = append(all, u), true
		}
	}
	for rest, limit := r, fewParagraphs; rest.From < rest.To; limit = mostParagraphs {
		page, err := c.Layout(ctx, doc, limit, ReadOptions{At: version, Range: &rest})
		if Code(err) == TooLarge { // No Word file can be made of it either.
			return all, nil
		} else if err != nil || !page.Structured {
			return nil, err
		}
		page.eachUnshown(add)
		if rest.From = page.Next; page.Next == 0 {
			break
		}
	}
	return all, nil
}

func (l Layout) eachUnshown(visit func(Unshown)) {
	for _, p := range l.Paragraphs {
		for _, run := range p.Runs {
			switch {
			case run.Format["strike"] == true:
				visit(Unshown{From: run.From, To: run.To, Kind: "struck_out"})
			case run.Format["script"] == "super":
				visit(Unshown{From: run.From, To: run.To, Kind: "raised"})
			case run.Format["script"] == "sub":
				visit(Unshown{From: run.From, To: run.To, Kind: "lowered"})
			}
		}
		for _, f := range p.Fields {
			if f.Value != "" {
				visit(Unshown{f.From, f.To, f.Kind, f.Value})
			}
		}
	}
}
