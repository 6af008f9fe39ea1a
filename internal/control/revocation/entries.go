package revocation

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/auth/token"
)

// Entries gives, for each name, the second since 1970 up to which its tokens are revoked.
//
// A token's time of issue is only its issuer's word. So a name may have a second entry, under the name and
// anyDate, which ends each token that does not follow that second. A third, under the name and made, ends those that were
// made up to that second and dated ahead on purpose. For two more, see cutoff.go and former.go.
type Entries map[string]int64

// These are in no token's name.
const (
	anyDate = "/"
	made    = "/made"
	cutOff  = "/cut"
	was     = "/was"
)

// Revocation is what Entries say of one name.
type Revocation struct {
	Name string `json:"name"`
	// Until ends the tokens that were issued up to then.
	Until time.Time `json:"until,omitzero"`
	// AnyDate also ends those that are dated later, unless they follow a later time.
	AnyDate bool `json:"any_date,omitempty"`
	// Made, which is no later than Until, also ends those that are dated later, and say that they were made up to then.
	Made time.Time `json:"made,omitzero"`
	// DatesOnly says in a request that Made is left out on purpose. A node otherwise takes Until for it.
	DatesOnly bool `json:"dates_only,omitempty"`
	// TokensOnly says in a request that the name is meant as a client's, though a node has it too.
	TokensOnly bool `json:"tokens_only,omitempty"`
	// CarriedOver says in a request that it is from a backup, and so cuts nobody off now.
	CarriedOver bool `json:"carried_over,omitempty"`
}

// Entries returns the list of r alone.
func (r Revocation) Entries() Entries {
	e := Entries{r.Name: r.Until.Unix()}
	if r.AnyDate {
		e[r.Name+anyDate] = r.Until.Unix()
	}
	if !r.Made.IsZero() {
		e[r.Name+made] = r.Made.Unix()
	}
	return e
}

// Revocations returns the fewest that make up the list, by name.
func (e Entries) Revocations() (all []Revocation) {
	for _, key := range slices.Sorted(maps.Keys(e)) {
		if isForRolls(key) {
			continue
		}
		until := time.Unix(e[key], 0)
		if name, ok := strings.CutSuffix(key, made); ok {
			all = append(all, Revocation{Name: name, Until: until, Made: until})
		} else if name, whole := strings.CutSuffix(key, anyDate); whole || e[key] > max(e[key+anyDate], e[key+made]) {
			all = append(all, Revocation{Name: name, Until: until, AnyDate: whole})
		}
	}
	return all
}

// Has reports whether r would add nothing.
func (e Entries) Has(r Revocation) bool {
	for key, until := range r.Entries() {
		if e[key] < until {
			return false
		}
	}
	return true
}

// Ends reports whether a token is revoked.
func (e Entries) Ends(c token.Claims) bool {
	if len(e) == 0 {
		return false // Every stream asks ten times a second.
	}
	until, listed := e[c.Name]
	since, whole := e[c.Name+anyDate]
	return listed && c.Issued.Unix() <= until || whole && c.Follows.Unix() <= since ||
		!c.Made.IsZero() && c.Made.Unix() <= e[c.Name+made]
}

// After returns the first second that no revocation of a name covers, or the zero time if it has none.
func (e Entries) After(name string) time.Time {
	if until, listed := e[name]; listed {
		return time.Unix(until+1, 0)
	}
	return time.Time{}
}

// Names counts the names.
func (e Entries) Names() (count int) {
	for key := range e {
		if isName(key) {
			count++
		}
	}
	return count
}

// ofAnyDate reports whether a key's name has the second entry.
func (e Entries) ofAnyDate(key string) bool {
	_, has := e[strings.TrimSuffix(key, anyDate)+anyDate]
	return has
}

func isName(key string) bool { return !strings.Contains(key, "/") }

// With returns a new list, which has the later time for each name of either.
func (e Entries) With(other Entries) Entries {
	both := Entries{}
	maps.Copy(both, e)
	for name, until := range other {
		both[name] = max(both[name], until)
	}
	return both
}
