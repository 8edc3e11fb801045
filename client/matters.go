package client

import (
	"context"
	"net/http"
	"net/url"

	"quillmesh.dev/quillmesh/client/rest"
)

type (
	// Matter is a matter as it binds. A document named "acme.lease" is in the matter "acme", until it is refiled.
	Matter = rest.ListedMatter
	// TeamMember is a name or a group, as a reader, a suggester or an editor.
	TeamMember = rest.TeamMember
	// Filing says which matter a document is in.
	Filing = rest.FilingAnswer
)

// MatterSettings replace all of a matter's. A field that is left out never widens who may read it, or where its words may go:
// the call then fails with the code [PreconditionRequired].
type MatterSettings struct {
	Title  string       `json:"title,omitempty"`
	Client string       `json:"client,omitempty"`
	Team   []TeamMember `json:"team,omitempty"`
	// Restricted keeps out everyone but the team. To lift that, set it to false in what [SettingsOf] gives.
	Restricted bool `json:"restricted,omitempty"`
	// Providers are those that model calls may go to. Nil allows all, which replaces a list only under [Client.IfMatch].
	Providers *[]string `json:"providers,omitempty"`

	wasRestricted bool `json:"-"` // so a false in Restricted is the caller's choice
}

func (s MatterSettings) body() any {
	if s.Providers != nil {
		s.Providers = new(append([]string{}, *s.Providers...)) // A nil list would go as null, which allows all.
	}
	if s.wasRestricted {
		return struct {
			MatterSettings
			Restricted bool `json:"restricted"`
		}{s, s.Restricted}
	}
	return s
}

// NeverSet is the version of a matter that does not exist, and of the filing of a document that has never been refiled.
const NeverSet ETag = `"0"`

// SettingsOf gives the settings that would leave a matter as it is.
func SettingsOf(m Matter) MatterSettings {
	return MatterSettings{m.Title, m.Client, append([]TeamMember{}, m.Team...), m.Restricted, m.Providers, m.Restricted}
}

const mattersPath = "/v1/matters"

func matterPath(id string) string { return mattersPath + "/" + url.PathEscape(id) }

// Matter reads one, with every change that has been answered anywhere. With the code NoSuchMatter, its ETag is NeverSet.
func (c *Client) Matter(ctx context.Context, id string) (m Matter, etag ETag, err error) {
	if etag, err = c.get(ctx, matterPath(id), fresh(), &m); Code(err) == NoSuchMatter {
		etag = NeverSet
	}
	return m, etag, err
}

// Matters lists those that the caller may see: one client's, or all for "".
func (c *Client) Matters(ctx context.Context, client string) (Page[Matter], error) {
	query := setIfAny(url.Values{}, "client", client)
	return allPages(ctx, c, mattersPath, query, func(page rest.MattersAnswer) ([]Matter, string, bool) { return page.Matters, page.Next, page.Stale })
}

// SetMatter creates a matter, or replaces all its settings. It needs an administrator, and returns the sites that do not have the change yet.
func (c *Client) SetMatter(ctx context.Context, id string, settings MatterSettings) (waiting []string, err error) {
	return c.IfMatch("").SetMatter(ctx, id, settings)
}

// SetMatter is the Client's, for one version.
func (v Conditional) SetMatter(ctx context.Context, id string, settings MatterSettings) (waiting []string, err error) {
	if v.etag == "" {
		var now Matter
		if now, v.etag, err = v.client.Matter(ctx, id); v.etag == "" {
			return nil, err
		}
		if now.Providers != nil && settings.Providers == nil {
			return nil, errLeftOut("Providers")
		}
	}
	return v.changePolicy(ctx, matterPath(id), settings.body())
}

// Filing says which matter a document is in, with every refiling that has been answered anywhere.
func (c *Client) Filing(ctx context.Context, doc string) (f Filing, etag ETag, err error) {
	etag, err = c.get(ctx, docPath(doc)+"/matter", fresh(), &f)
	return f, etag, err
}

// Refile moves a document into a matter, and ends its shares. It is otherwise like SetMatter.
func (c *Client) Refile(ctx context.Context, doc, matter string) (waiting []string, err error) {
	return c.IfMatch("").Refile(ctx, doc, matter)
}

// Refile is the Client's, for one version of the filing.
func (v Conditional) Refile(ctx context.Context, doc, matter string) (waiting []string, err error) {
	if v.etag == "" {
		if _, v.etag, err = v.client.Filing(ctx, doc); err != nil {
			return nil, err
		}
	}
	return v.changePolicy(ctx, docPath(doc)+"/matter", rest.FilingRequest{Matter: matter})
}

// FileAhead files a document that need not exist yet, so that nobody outside the matter ever sees its name. It fails with the code Changed if that name has been filed before.
func (c *Client) FileAhead(ctx context.Context, doc, matter string) (waiting []string, err error) {
	return c.IfMatch(NeverSet).changePolicy(ctx, docPath(doc)+"/matter", rest.FilingRequest{Matter: matter, Ahead: true})
}

// CreateIn is Create for a name that has been filed ahead. It creates nothing unless the name is filed in that matter.
func (c *Client) CreateIn(ctx context.Context, doc, matter string) (version string, err error) {
	return c.create(ctx, doc, url.Values{"matter": {matter}})
}

func (v Conditional) changePolicy(ctx context.Context, path string, body any) (waiting []string, err error) {
	var answer rest.WaitingAnswer
	err = v.client.call(ctx, fenced(request{method: http.MethodPut, path: path, body: body}, v.etag), &answer)
	return answer.Waiting, err
}
