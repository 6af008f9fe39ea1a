package bucket

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func setFile(t *testing.T, variable string, contents []byte) {
	name := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(name, contents, 0o600))
	t.Setenv(variable, name)
}

// Opening a bucket sends no request.
func TestAProfileThatLeadsElsewhereIsRefused(t *testing.T) {
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		t.Setenv(name, "")
	}
	setFile(t, "AWS_SHARED_CREDENTIALS_FILE", nil)
	setFile(t, "AWS_CONFIG_FILE", []byte("[default]\nregion = here\ns3 =\n  max_queue_size = 1\n"+
		"[profile own]\nendpoint_url = http://127.0.0.1:1\n[profile role]\nrole_arn = backups\n"))
	for profile, setting := range map[string]string{"own": "endpoint_url", "role": "role_arn"} {
		t.Setenv("AWS_PROFILE", profile)
		_, err := Open("s3://backups")
		require.ErrorContains(t, err, setting)
		_, err = checkProfile(true, true)
		require.NoError(t, err, "the environment overrides the profile")
	}
	t.Setenv("AWS_PROFILE", "")
	region, err := checkProfile(false, false)
	require.NoError(t, err)
	require.Equal(t, "here", region)
}

func TestAPrivateAuthorityIsTrustedForTheRoleToo(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/role" {
			fmt.Fprint(w, `{"Code":"Success","AccessKeyId":"id","SecretAccessKey":"key","Expiration":"2100-01-01T00:00:00Z"}`)
		} else if r.Header.Get("Authorization") == "" {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_CONTAINER_CREDENTIALS_FULL_URI": server.URL + "/role", "AWS_REGION": "here",
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_WEB_IDENTITY_TOKEN_FILE": "", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI": "",
	} {
		t.Setenv(name, value)
	}
	setFile(t, "AWS_SHARED_CREDENTIALS_FILE", nil)
	setFile(t, "AWS_CONFIG_FILE", nil)
	setFile(t, "AWS_CA_BUNDLE", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	b, err := Open("s3://backups")
	require.NoError(t, err)
	require.NoError(t, b.Put(t.Context(), "cut", []byte("data")))
}
