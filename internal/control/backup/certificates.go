package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
)

// A restored cluster that trusts the old one's authority would take the certificates that the old one had revoked. So each manifest has those too.
// Serial numbers are random, so they do no harm under another authority.

func (r *remote) revokedCertificates(ctx context.Context, patience time.Duration) (revoked pki.Certificates, _ error) {
	_, err := r.callAny(ctx, "GET", "certificates/revoked", patience, nil, &revoked)
	return revoked, err
}

// revokeCertificates comes before the cluster has any data.
func (r *restorer) revokeCertificates(ctx context.Context) error {
	for _, serial := range r.certificates.Revoked() {
		if err := r.cluster.persist(ctx, func() error { return r.revokeCertificate(ctx, serial) }); err != nil {
			return err
		}
	}
	return nil
}

// revokeCertificate cuts off none of the cluster's own nodes, as no list may keep the data from being restored.
func (r *restorer) revokeCertificate(ctx context.Context, serial string) error {
	var known []admin.Certificate
	if _, err := r.cluster.callAny(ctx, "GET", "certificates", timeout.Stuck, nil, &known); refusedWith(err, http.StatusConflict) {
		return nil // It runs without TLS.
	} else if err != nil {
		return err
	}
	old := r.certificates[serial]
	if slices.ContainsFunc(known, func(c admin.Certificate) bool { return c.Serial == serial && c.InUse }) {
		r.Say(fmt.Sprintf("%s is using a certificate that the old cluster had revoked. It is NOT revoked here: renew it, and run `waybill certs revoke %s`", old.Node, serial))
		return nil
	}
	err := r.cluster.call(ctx, "certificates/revoke", admin.RevokeCertificateRequest{Serial: serial, Node: old.Node, Expires: old.Expires}, new(admin.Revoked))
	if refusedWith(err, http.StatusConflict) {
		return errors.New(old.Node + " does not answer, and may be using one") // That passes, so it is not final.
	}
	return err
}
