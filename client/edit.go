package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/client/rest"
)

// Patch replaces Delete characters at an offset. Offsets and lengths count Unicode code points.
type Patch = rest.Patch

// Edit is patches that apply together or not at all.
type Edit struct {
	// ID makes a retry harmless. The client numbers an edit that has none.
	ID string `json:"id"`
	// Base is the version whose text the patches refer to.
	Base string `json:"base"`
	// Patches are sorted by offset, and do not overlap.
	Patches []Patch `json:"patches"`
	// Tokens is what the edit costs the pool: 0 for a person's.
	Tokens int64 `json:"tokens,omitempty"`
	// Reservation is the Hold that the edit settles, if any.
	Reservation string `json:"reservation,omitempty"`
	// Mode is Merge if it is empty. With another, look at the Ack's State.
	Mode Mode `json:"mode,omitempty"`
	// Reason is for reviewers, and for the history.
	Reason string `json:"reason,omitempty"`
	// Compared says that the patches come from comparing two texts. Formatting and notes then follow the words as if
	// all from the first patch to the last had been written anew, whichever characters the comparison happened to keep.
	Compared bool `json:"compared,omitempty"`
}

// Ack says that an edit is charged, and on the disks of two sites.
type Ack struct {
	ID        string `json:"id"`
	Version   string `json:"version"` // includes the edit
	Tokens    int64  `json:"tokens"`
	Day       string `json:"day"`       // the pool day that was charged
	Duplicate bool   `json:"duplicate"` // the site already knew the ID; Tokens and Day may then be missing
	Overlap   bool   `json:"overlap"`   // someone else rewrote the same words at the same time
	// ToCheck counts the notes, pictures, links and fields that it put on that list.
	ToCheck int   `json:"to_check,omitempty"`
	State   State `json:"state,omitempty"`
	// Owner is the URL of the node that the edit was passed on to, if any. The client goes there from now on, if it is among Config.URLs.
	Owner string `json:"owner,omitempty"`
	// Current is what now stands in the place of the words of an edit that is outdated, at Version.
	Current *Wording `json:"current,omitempty"`
}

// Create makes an empty document unless it exists, and returns a version of it.
func (c *Client) Create(ctx context.Context, doc string) (version string, err error) {
	return c.create(ctx, doc, nil)
}

func (c *Client) create(ctx context.Context, doc string, query url.Values) (version string, err error) {
	var answer struct{ Version string }
	err = c.retry(ctx, func(node string) error {
		return c.callAt(ctx, node, request{method: http.MethodPut, path: docPath(doc), query: query}, &answer)
	})
	if err == nil { // With the version noted, a site that has the document can be read even when it is cut off.
		c.wrote(doc, "", answer.Version)
		c.wrote(listOfDocuments, "", "")
	}
	return answer.Version, err
}

// Edit applies an edit exactly once, however often it must be sent. Even with an error the Ack
// holds the edit's ID, so that an edit whose outcome is unknown can be sent again later.
//
// When many goroutines edit at once, their edits share requests. An edit then waits at most 2 ms for others to join it.
func (c *Client) Edit(ctx context.Context, doc string, edit Edit) (ack Ack, err error) {
	if edit.ID == "" {
		if edit.ID, err = c.NextID(ctx); err != nil {
			return Ack{}, err
		}
	}
	ack, err = c.write(ctx, doc, edit.Base, func(node string) (Ack, error) { return c.batchers[node].send(ctx, doc, edit) })
	ack.ID = edit.ID
	return ack, err
}

// write gets a change to a document acknowledged, and remembers it for later reads.
func (c *Client) write(ctx context.Context, doc, base string, attempt func(node string) (Ack, error)) (ack Ack, err error) {
	err = c.retryFor(ctx, doc, func(node string) (err error) {
		ack, err = attempt(node)
		if err == nil {
			c.wrote(doc, base, ack.Version)
			c.learnOwner(doc, node, ack.Owner)
		}
		return err
	})
	return ack, err
}

// NextID returns an ID that no other edit has.
func (c *Client) NextID(ctx context.Context) (string, error) {
	if err := c.chooseWriter(ctx); err != nil {
		return "", err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count++
	return c.writer + ":" + strconv.FormatUint(c.count, 10), nil
}

func (c *Client) chooseWriter(ctx context.Context) error {
	c.mu.Lock()
	chosen := c.writer != ""
	c.mu.Unlock()
	if chosen {
		return nil
	}
	writer, err := c.newName(ctx)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writer == "" {
		c.writer = writer
	}
	return nil
}

// newName makes a random name of the form that our credential allows in IDs.
func (c *Client) newName(ctx context.Context) (string, error) {
	name, err := c.Name(ctx)
	return cmp.Or(name, "go") + "/" + strings.ToLower(rand.Text()[:13]), err
}

// Name returns the credential's name, with which IDs must start, or "" if the cluster asks for none.
func (c *Client) Name(ctx context.Context) (string, error) {
	if name := c.name.Load(); name != nil {
		return *name, nil
	}
	var me struct{ Name string }
	if c.credential != "" {
		if err := c.call(ctx, request{method: http.MethodGet, path: "/v1/me"}, &me); err != nil {
			return "", err
		}
	}
	c.name.Store(&me.Name)
	return me.Name, nil
}

// Apply returns text with one edit's patches applied. It reports false if they do not fit it.
func Apply(text string, patches []Patch) (string, bool) {
	var result strings.Builder
	result.Grow(len(text))
	offset := 0
	for _, p := range patches {
		kept, rest, ok := cutRunes(text, p.At-offset)
		if !ok {
			return "", false
		}
		_, text, ok = cutRunes(rest, p.Delete)
		if !ok {
			return "", false
		}
		result.WriteString(kept)
		result.WriteString(p.Insert)
		offset = p.At + p.Delete
	}
	result.WriteString(text)
	return result.String(), true
}

func cutRunes(s string, n int) (before, after string, ok bool) {
	for i := range s {
		if n == 0 {
			return s[:i], s[i:], true
		}
		n--
	}
	return s, "", n == 0
}
