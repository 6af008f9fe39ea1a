package revocation

import (
	"strings"

	"github.com/parcelwise/waybill/internal/auth/token"
)

// A renamed device's queued writes keep their old name, which is so cut off together with the new one. Only its token links the two.
// So the list has an entry "NAME/FORMER/was" from that token's first use on, with its expiry.

// noteFormerNames is for a good token. An entry outlasts its time by a token's longest life, so most renewals need no new one.
func (l *List) noteFormerNames(c token.Claims) {
	for _, former := range c.Formerly {
		if key := c.Name + "/" + former + was; c.Role >= token.Write && l.Entries()[key] < c.Expires.Add(-token.MaxLifetime/2).Unix() {
			l.cutOffs.add(key, c.Expires)
		}
	}
}

func parseFormer(key string) (name, former string, is bool) {
	if names, is := strings.CutSuffix(key, was); is {
		return strings.Cut(names, "/")
	}
	return "", "", false
}
