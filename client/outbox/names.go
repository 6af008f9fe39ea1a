package outbox

import (
	"fmt"
	"strings"

	"github.com/parcelwise/waybill/client"
)

// checkNames refuses files whose writes all need another token. They would be refused
// for ever, and every later write to their shards would wait behind them.
func checkNames(f *file, config client.Config) error {
	if config.Token == "" && config.RenewToken == nil {
		return nil
	}
	own, _, _ := strings.Cut(config.Name, "/")
	subject, other, canSend := claimsOf(config.Token).Sub, "", false
	err := f.eachUnsettled(0, func(_ uint64, e entry) {
		if name, _, _ := strings.Cut(e.Identity, "/"); name == own || name != "" && name == subject {
			canSend = true
		} else if other == "" {
			other = name
		}
	})
	if other != "" && !canSend {
		return fmt.Errorf("outbox: it has writes that were queued under the name %q: open it with a token for that name until they are settled", other)
	}
	return err
}
