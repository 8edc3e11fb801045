package cluster

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// Origin is a URL in the form in which a browser names the origin of a page.
type Origin string

var plainHost = regexp.MustCompile(`^([a-z0-9.-]+|\[[0-9a-f:.]+\])(:[0-9]{1,5})?$`)

func (o *Origin) UnmarshalText(text []byte) error {
	u, err := url.Parse(strings.ToLower(string(text)))
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || !plainHost.MatchString(u.Host) ||
		strings.TrimSuffix(u.String(), "/") != u.Scheme+"://"+u.Host {
		return fmt.Errorf("the public URL %q must be https://HOST or http://HOST, perhaps with a port, and with no path", text)
	}
	usualPort := map[string]string{"http": ":80", "https": ":443"}[u.Scheme]
	*o = Origin(u.Scheme + "://" + strings.TrimSuffix(u.Host, usualPort))
	return nil
}

// Network is an address, or a range of them such as 10.0.0.0/24.
type Network struct{ netip.Prefix }

func (n *Network) UnmarshalText(text []byte) (err error) {
	if address, err := netip.ParseAddr(string(text)); err == nil {
		n.Prefix = netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen())
		return nil
	}
	if n.Prefix, err = netip.ParsePrefix(string(text)); err != nil {
		return fmt.Errorf("the trusted proxy %q must be an IP address, or a range such as 10.0.0.0/24", text)
	}
	return nil
}

// PublicURLs gives those of the nodes that have one, by SITE/NODE.
func (c Cluster) PublicURLs() map[string]string {
	urls := map[string]string{}
	for _, n := range c.Nodes {
		if origin := cmp.Or(n.PublicURL, c.PublicURL); origin != "" {
			urls[n.String()] = string(origin)
		}
	}
	return urls
}

// SetPublicURL reads a --public-url flag: URL, or SITE=URL.
func (c *Cluster) SetPublicURL(flag string) error {
	site, address, isOfSite := strings.Cut(flag, "=")
	if !isOfSite {
		return c.PublicURL.UnmarshalText([]byte(flag))
	}
	if !slices.Contains(c.Sites(), site) {
		return fmt.Errorf("--public-url %q: want URL or SITE=URL, with one of the sites %q", flag, c.Sites())
	}
	for i := range c.Nodes {
		if c.Nodes[i].Site == site {
			if err := c.Nodes[i].PublicURL.UnmarshalText([]byte(address)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Proxies gives the trusted ones.
func (c Cluster) Proxies() (ranges []netip.Prefix) {
	for _, network := range c.TrustedProxies {
		ranges = append(ranges, network.Prefix)
	}
	return ranges
}
