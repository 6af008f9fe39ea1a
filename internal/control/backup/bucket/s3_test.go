package bucket

import (
	"context"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func served(t *testing.T, handle http.HandlerFunc) Bucket {
	return openAt(t, httptest.NewServer(handle))
}

func openAt(t *testing.T, server *httptest.Server) Bucket {
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "here", "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "key"} {
		t.Setenv(name, value)
	}
	b, err := Open("s3://backups")
	require.NoError(t, err)
	return b
}

func TestAnObjectsAgeIsByTheServersClockAlone(t *testing.T) {
	b := served(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		w.Header().Set("Date", "Mon, 02 Jan 2006 15:05:05 GMT")
	})
	age, err := Age(t.Context(), b, "cut")
	require.NoError(t, err)
	require.Equal(t, time.Minute, age)
}

func TestAListWhoseBodyStallsEnds(t *testing.T) {
	b := served(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, "<ListBucketResult>")
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})
	b.(*s3).patience = 100 * time.Millisecond
	_, err := b.List(t.Context(), "")
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestMissingCredentialsAreAnErrorThatSaysWhy(t *testing.T) {
	file := &credentials.FileAWSCredentials{Filename: filepath.Join(t.TempDir(), "mislaid")}
	_, err := (&signer{sources: []credentials.Provider{&credentials.Static{}, file}}).Retrieve()
	require.ErrorIs(t, err, errNoCredentials)
	require.ErrorContains(t, err, "mislaid")

	given := &credentials.Static{Value: credentials.Value{AccessKeyID: "id", SecretAccessKey: "key"}}
	keys, err := (&signer{sources: []credentials.Provider{file, given}}).Retrieve()
	require.NoError(t, err)
	require.Equal(t, "id", keys.AccessKeyID)
}

func TestOnlyARefusalOfTheObjectItselfMayBeDamage(t *testing.T) {
	for code, want := range map[string]bool{"InvalidObjectState": true, "AccessDenied": false} {
		b := served(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusForbidden)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		})
		_, err := b.Get(t.Context(), "part")
		require.Equal(t, want, MayBeDamage(err), err)
	}
}

func TestCredentialsThatFailForAWhileAreNoLackOfRights(t *testing.T) {
	for code, want := range map[string]bool{"AccessDenied": true, "RequestTimeTooSkewed": false, "InvalidAccessKeyId": false} {
		b := served(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusForbidden)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		})
		_, err := b.List(t.Context(), "")
		require.Equal(t, want, IsWithheld(err), err)
	}
}

func TestAPrivateAuthorityIsTrustedAsAmazonsToolsDo(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	bundle := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", bundle)
	require.NoError(t, openAt(t, server).Put(t.Context(), "cut", []byte("data")))
}

func TestSettingsThatWouldBeIgnoredAreRefused(t *testing.T) {
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": "http://127.0.0.1:1/tenant", "AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""} {
		t.Run(name, func(t *testing.T) {
			served(t, http.NotFound)
			t.Setenv(name, value)
			_, err := Open("s3://backups")
			require.ErrorContains(t, err, "AWS_")
		})
	}
}
