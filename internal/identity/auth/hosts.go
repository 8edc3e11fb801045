package auth

import (
	"crypto/rand"
	"crypto/x509"
	"net"
	"slices"
	"strings"
)

// A browser that trusts an authority does so for the whole web, unless the authority's certificate lists its hosts.

// localHosts are in every such list. A list with no address would allow them all.
var localHosts = []string{peerHost, "localhost", "127.0.0.1", "::1"}

// ListsHosts is false for an authority that may vouch for any host, as those of release 0.3 and before may.
func (a *Authority) ListsHosts() bool { return len(a.ca.PermittedDNSDomains) > 0 }

// AddHosts lets the authority vouch for more hosts, in a new [CAFile].
// The new one has the same key and name, so the old one still serves for the hosts that it had.
func (a *Authority) AddHosts(hosts ...string) error {
	template := certificate(a.ca.Subject.CommonName, 0)
	template.NotBefore, template.NotAfter, template.SubjectKeyId = a.ca.NotBefore, a.ca.NotAfter, a.ca.SubjectKeyId
	template.PermittedDNSDomains, template.PermittedIPRanges = slices.Clone(a.ca.PermittedDNSDomains), slices.Clone(a.ca.PermittedIPRanges)
	if !permit(template, slices.Concat(localHosts, hosts)) {
		return nil
	}
	if err := a.signItself(template); err != nil || a.dir == "" {
		return err
	}
	return writeCertificate(a.dir, CAFile, a.ca.Raw)
}

// permit reports whether any of the hosts is new.
func permit(ca *x509.Certificate, hosts []string) (added bool) {
	names, addresses := splitHosts(hosts)
	for _, name := range names {
		if !slices.Contains(ca.PermittedDNSDomains, name) {
			ca.PermittedDNSDomains, added = append(ca.PermittedDNSDomains, name), true
		}
	}
	for _, ip := range addresses {
		if !slices.ContainsFunc(ca.PermittedIPRanges, func(r *net.IPNet) bool { return r.Contains(ip) }) {
			ca.PermittedIPRanges, added = append(ca.PermittedIPRanges, &net.IPNet{IP: ip, Mask: net.CIDRMask(8*len(ip), 8*len(ip))}), true
		}
	}
	return added
}

func splitHosts(hosts []string) (names []string, addresses []net.IP) {
	for _, host := range hosts {
		switch ip := net.ParseIP(host); {
		case ip.To4() != nil:
			addresses = append(addresses, ip.To4())
		case ip != nil:
			addresses = append(addresses, ip)
		case host != "":
			names = append(names, strings.TrimSuffix(host, "."))
		}
	}
	return names, addresses
}

func (a *Authority) signItself(template *x509.Certificate) error {
	template.IsCA, template.MaxPathLenZero, template.KeyUsage, template.ExtKeyUsage = true, true, x509.KeyUsageCertSign, nodeUsages
	der, err := x509.CreateCertificate(rand.Reader, template, template, a.caKey.Public(), a.caKey)
	if err != nil {
		return err
	}
	a.ca, err = x509.ParseCertificate(der)
	return err
}
