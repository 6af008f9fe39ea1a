package outbox

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox/internal/machine"
)

// checkNames refuses files whose writes all need another token. They would be refused
// for ever, and every later write to their shards would wait behind them.
func checkNames(writes []machine.Write, config client.Config) error {
	if config.Token == "" {
		return nil
	}
	own, _, _ := strings.Cut(config.Name, "/")
	token, other := claimsOf(config.Token), ""
	for _, w := range writes {
		name, _, _ := strings.Cut(w.Stream, "/")
		if name == own || name != "" && (name == token.Sub || slices.Contains(token.Formerly, name)) {
			return nil
		}
		other = cmp.Or(other, name)
	}
	if other != "" {
		return fmt.Errorf("outbox: it has writes that were queued under the name %q: open it with a token that was issued with that name after --formerly", other)
	}
	return nil
}
