package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/auth/pki"
)

// Certificate is one that a node has shown.
type Certificate struct {
	Serial  string    `json:"serial"`
	Node    string    `json:"node"`
	Expires time.Time `json:"expires"`
	// InUse says that its node has answered, and has this one now.
	InUse   bool `json:"in_use"`
	Revoked bool `json:"revoked"`
	// Silent says that its node has not answered, and so may be using it. Such a node has a row without a serial if none of its certificates is known.
	Silent bool `json:"silent,omitempty"`
}

// RevokeCertificateRequest needs Node and Expires only for a certificate that no node has seen.
type RevokeCertificateRequest struct {
	Serial  string    `json:"serial"`
	Node    string    `json:"node,omitempty"`
	Expires time.Time `json:"expires,omitzero"`
	// InUse accepts that this may cut a node off.
	InUse bool `json:"in_use,omitempty"`
}

// Removed answers the removal of a node. Without TLS it has only the revision.
type Removed struct {
	Edited
	// Missed lists the nodes that did not confirm the revocation.
	Missed []string `json:"missed,omitempty"`
	// Silent lists the nodes that did not say which certificates they know. One that only they know is not revoked.
	Silent []string `json:"silent,omitempty"`
	// NothingRevoked says that the node has shown no certificate, as when it has been dead since 1.1.0.
	NothingRevoked bool `json:"nothing_revoked,omitempty"`
}

// caveat says where the node's certificate still works, if anywhere.
func (r Removed) caveat(name string) string {
	switch {
	case r.NothingRevoked:
		return name + ": its certificate STILL WORKS, as no node knows it: give its node.pem to `waybill certs revoke`"
	case len(r.Missed) > 0:
		return name + ": its certificate may work on " + strings.Join(r.Missed, ", ") + ", which will learn of the revocation from the others"
	}
	return ""
}

// checkNoneSilent fails if a node that stays in the cluster may know a certificate of a removed one that the others do not.
func checkNoneSilent(silent, removed []string) error {
	silent = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(silent))), func(name string) bool { return slices.Contains(removed, name) })
	if len(silent) == 0 {
		return nil
	}
	return fmt.Errorf("the removal is done, but %s did not answer, and a certificate that was seen only there STILL WORKS: "+
		"once all nodes answer, see `waybill certs list`", strings.Join(silent, ", "))
}

var (
	errNoCertificates = refuse(http.StatusConflict, "this cluster runs without TLS, and so without certificates")
	serialPattern     = regexp.MustCompile(`^[1-9a-f][0-9a-f]{0,63}$`)
)

func (h *handler) listCertificates(r *http.Request) (any, error) {
	if h.certificates == nil {
		return nil, errNoCertificates
	}
	var list []Certificate
	inUse, silent := h.certificates.Gather(r.Context())
	for serial, c := range h.certificates.Credentials.Known() {
		list = append(list, Certificate{Serial: serial, Node: c.Node, Expires: c.Expires, InUse: inUse[serial], Revoked: c.Standing != pki.Good,
			Silent: slices.Contains(silent, c.Node)})
	}
	for _, name := range silent {
		if !slices.ContainsFunc(list, func(c Certificate) bool { return c.Node == name }) {
			list = append(list, Certificate{Node: name, Silent: true})
		}
	}
	slices.SortFunc(list, func(a, b Certificate) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), a.Expires.Compare(b.Expires), cmp.Compare(a.Serial, b.Serial))
	})
	return list, nil
}

// revokedCertificates asks no other node, so that one which is down delays no cut of a backup.
func (h *handler) revokedCertificates(*http.Request) (any, error) {
	if h.certificates == nil {
		return nil, errNoCertificates
	}
	revoked := maps.Clone(h.certificates.Credentials.Known())
	maps.DeleteFunc(revoked, func(_ string, c pki.Certificate) bool { return c.Standing == pki.Good })
	return revoked, nil
}

func (h *handler) revokeCertificate(r *http.Request) (any, error) {
	if h.certificates == nil {
		return nil, errNoCertificates
	}
	var req RevokeCertificateRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	inUse, silent := h.certificates.Gather(r.Context())
	certificate, known := h.certificates.Credentials.Known()[req.Serial]
	switch {
	case !known && (req.Node == "" || !serialPattern.MatchString(req.Serial)):
		return nil, refuse(http.StatusNotFound, "no node has shown a certificate with the serial number %.80q: see `waybill certs list`, or give its file", req.Serial)
	case !known:
		certificate = pki.Certificate{Node: req.Node, Expires: req.Expires}
	}
	switch {
	case req.InUse:
	case inUse[req.Serial]:
		return nil, refuse(http.StatusConflict, "%s is using that certificate: give it a new one first, or cut it off with --in-use", certificate.Node)
	case len(inUse) == 1 && len(silent) > 0:
		return nil, refuse(http.StatusServiceUnavailable, "nothing was done, as this node reaches no other: ask another, or give --in-use")
	case certificate.Standing == pki.Good && slices.Contains(silent, certificate.Node):
		return nil, refuse(http.StatusConflict, "%s does not answer, and may be using that certificate: wait for it, or give --in-use", certificate.Node)
	}
	certificate.Standing = pki.Revoked
	missed, err := h.certificates.Revoke(context.WithoutCancel(r.Context()), pki.Certificates{req.Serial: certificate})
	if inUse[req.Serial] {
		missed = slices.DeleteFunc(missed, func(name string) bool { return name == certificate.Node })
	}
	return Revoked{Missed: missed}, err
}

// removeAndRevoke also revokes if the node is gone already: an earlier try may have ended between the two.
func (h *handler) removeAndRevoke(r *http.Request) (any, error) {
	if h.certificates == nil {
		return h.remove(r)
	}
	_, silent := h.certificates.Gather(r.Context())
	node, _ := h.catalog.State().NodeNamed(r.PathValue("name"))
	node.Name = r.PathValue("name")
	_, err := h.remove(r)
	if err != nil && statusOf(err) != http.StatusNotFound {
		return nil, err
	}
	known := h.certificates.Credentials.Known().Of(node.Name)
	if len(known.Revoked()) < len(known) {
		err = nil // There was something left to do.
	}
	missed, failure := h.certificates.RevokeNode(context.WithoutCancel(r.Context()), node)
	itself := func(name string) bool { return name == node.Name }
	return Removed{Edited{h.catalog.State().Revision}, slices.DeleteFunc(missed, itself), slices.DeleteFunc(silent, itself), len(known) == 0}, cmp.Or(failure, err)
}

// Certificates lists the nodes' certificates, present and past.
func (c *Client) Certificates(ctx context.Context) (list []Certificate, _ error) {
	err := c.call(ctx, "GET", "certificates", nil, &list)
	return list, err
}

// RevokeCertificate revokes one on every node. It does not need the catalog.
func (c *Client) RevokeCertificate(ctx context.Context, request RevokeCertificateRequest) (answer Revoked, _ error) {
	err := c.call(ctx, "POST", "certificates/revoke", request, &answer)
	return answer, err
}
