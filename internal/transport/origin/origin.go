// Package origin keeps web pages away from ports that ask for no token.
//
// Any page that an operator opens can have the browser send requests to loopback
// and to the office's network. It can send them across sites, which the browser
// owns up to. Or it can point its own name at the node's address (DNS rebinding),
// and then only the Host header gives it away.
package origin

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

var errOtherSite = errors.New("a page of another site may not use this node")

var sameSite http.CrossOriginProtection

// Check returns an error if a page that this node did not serve may have sent r.
// Names are the node's own, besides those that no stranger can have.
func Check(r *http.Request, names []string) error {
	// The check spares a GET, but profiles and pages of history are not free.
	asPost := *r
	asPost.Method = http.MethodPost
	if sameSite.Check(&asPost) != nil {
		return errOtherSite
	}
	name := strings.TrimSuffix(strings.ToLower((&url.URL{Host: r.Host}).Hostname()), ".")
	isOwn := func(own string) bool { return strings.EqualFold(own, name) }
	if isPrivate(name) || slices.ContainsFunc(names, isOwn) {
		return nil
	}
	return fmt.Errorf("without TLS this node does not answer to the name %.100q: start it with --host-names", name)
}

// isPrivate is true of an address, and of a name that public DNS does not give out.
func isPrivate(name string) bool {
	_, err := netip.ParseAddr(name)
	return err == nil || !strings.Contains(name, ".") || strings.HasSuffix(name, ".localhost")
}

// NoPages is for a port that serves no page of its own. A browser names the origin of whatever may change something.
// To a page that has rebound its name it names none for a GET, but it gives every request a language, which no node does.
func NoPages(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Origin") != "" || r.Header["Accept-Language"] != nil {
			http.Error(w, "this port is for other nodes", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
