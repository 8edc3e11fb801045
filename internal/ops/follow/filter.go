package follow

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/node/events"
)

// Query chooses events.
type Query struct {
	After  string // a cursor, or "" to start now
	Limit  int    // of a page
	Kinds  change.Kinds
	Matter string // if it is set, only that one's documents count
	// ToMe takes the comments that mention Me, and Team the documents of the matters whose teams have Me or one of Groups. Together they take either.
	ToMe, Team bool
	Me         string
	Groups     []string

	Caller string
	// Sees is asked about every change, so that none behind a wall takes up room. Whoever delivers an event must ask again.
	Sees func(doc string) bool
}

// These are the topics by which the hub finds the followers of a change. So is an access.Seat, for the members of its team.
type (
	inMatter  string
	mentioned string
)

func (o *Ops) matters() *access.Table { return o.node.Policy().Access() }

func (o *Ops) topicsOf(c *change.Change) (topics []events.Topic) {
	if matter := o.matters().MatterOf(c.Doc); matter != "" {
		topics = append(topics, inMatter(matter))
		for _, member := range o.matters().SeatsOn(matter) {
			topics = append(topics, member)
		}
	}
	for _, name := range c.Mentions {
		topics = append(topics, mentioned(name))
	}
	return topics
}

// topics has one of those of every change that the query wants.
func (q *Query) topics() (topics []events.Topic) {
	switch {
	case q.Matter != "":
		return []events.Topic{inMatter(q.Matter)}
	case !q.ToMe && !q.Team:
		return []events.Topic{events.Everything{}}
	}
	if q.ToMe {
		topics = append(topics, mentioned(change.Fold(q.Me)), mentioned(change.Anyone))
	}
	if q.Team {
		for _, member := range access.SeatsOf(q.Me, q.Groups) {
			topics = append(topics, member)
		}
	}
	return topics
}

func (o *Ops) filterOf(q *Query) events.Filter {
	kinds, me := q.Kinds, change.Fold(q.Me)
	if q.ToMe && !q.Team {
		kinds &= change.KindsOf(change.Comment)
	}
	isMine := func(c *change.Change) bool {
		mentionsMe := slices.Contains(c.Mentions, me) || slices.Contains(c.Mentions, change.Anyone)
		return q.ToMe && mentionsMe || q.Team && o.matters().RoleOn(o.matters().MatterOf(c.Doc), q.Me, q.Groups) != ""
	}
	return events.Filter{Kinds: kinds, Wanted: func(c *change.Change) bool {
		return (q.Matter == "" || o.matters().MatterOf(c.Doc) == q.Matter) && (!q.ToMe && !q.Team || isMine(c)) && q.Sees(c.Doc)
	}}
}
