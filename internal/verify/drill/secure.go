package drill

import (
	"net/http"
	"os"
	"path/filepath"

	"github.com/parcelwise/waybill/internal/auth/pki"
)

// tokenName is the name on the drill's token, which every client's must be under.
const tokenName = "drill"

// clientName returns a name that the drill's token allows.
func (f *fleet) clientName(name string) string {
	if f.token == "" {
		return name
	}
	return tokenName + "/" + name
}

func (f *fleet) authorize(r *http.Request) {
	if f.token != "" {
		r.Header.Set("Authorization", "Bearer "+f.token)
	}
}

// operatorEnv returns the environment in which a waybill command is let in.
func (f *fleet) operatorEnv() []string {
	if f.token == "" {
		return os.Environ()
	}
	return append(os.Environ(), "WAYBILL_TOKEN="+f.token, "WAYBILL_CA="+filepath.Join(f.cluster.KeysDir(), pki.CAFile))
}
