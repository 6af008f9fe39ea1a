package main

import (
	"crypto/x509"
	"errors"
	"net/http"
	"net/url"
	"syscall"

	"github.com/parcelwise/waybill/internal/control/admin"
)

const noNodeAdvice = "Name a running node with --addr or WAYBILL_ADDR. To try Waybill, start a cluster with `waybill dev`"

// adviceOn says what to do about an error that many verbs can meet, or returns "".
func adviceOn(err error) string {
	if refusal, ok := errors.AsType[*admin.Error](err); ok {
		if refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden {
			return "Give --token-file a token from `waybill token issue NAME --role admin`"
		}
		return ""
	}
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return "A node needs the port in --listen and the three after it. Stop what has them, or choose others"
	case errors.Is(err, http.ErrSchemeMismatch):
		return "That cluster has no TLS: use http://, and no --ca or token"
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return "Give the cluster's ca.pem with --ca"
	case errors.As(err, new(x509.HostnameError)):
		return "Dial the node by a name or address that `waybill certs` was given for it"
	case errors.As(err, new(*url.Error)):
		return noNodeAdvice
	}
	return ""
}
