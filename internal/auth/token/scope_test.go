package token

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

func TestEachOperationOfTheSchemaIsAllowedByItsNameAlone(t *testing.T) {
	fields := new(api.Op).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		op := new(api.Op)
		op.ProtoReflect().Mutable(fields.Get(i))
		for j := range fields.Len() {
			ops, err := ParseOps([]string{string(fields.Get(j).Name())})
			require.NoError(t, err)
			grant := Grant{Claims: Claims{Name: "a", Role: Write, Scope: Scope{Ops: ops}}}
			refusal := grant.Forbids(&api.Request{Request: &api.Request_Write{Write: &api.WriteRequest{Client: "a", Key: "k", Ops: []*api.Op{op, op}}}})
			require.Equal(t, i != j, refusal.GetOutOfScope(), "%v", op)
		}
	}
}

func TestAScopeThatWouldNotHoldIsNotIssued(t *testing.T) {
	for _, claims := range []Claims{
		{Role: Admin, Scope: Scope{Prefixes: []string{"parcel/"}}},
		{Role: Read, Scope: Scope{Ops: 1}},
		{Role: Write, Scope: Scope{Prefixes: []string{"parcel/", ""}}},
		{Role: Write, Scope: Scope{Prefixes: []string{}}},
		{Role: Write, Scope: Scope{Prefixes: []string{"\xff"}}},
		{Role: Write, Scope: Scope{Prefixes: slices.Repeat([]string{"p"}, maxPrefixes+1)}},
	} {
		claims.Name, claims.Issued, claims.Expires = "a", time.Now(), time.Now().Add(time.Hour)
		_, err := Issue(key, claims)
		require.Error(t, err, "%+v", claims)
	}
}

func TestANarrowTokenIsNotForProgramsThatKnowNoScopes(t *testing.T) {
	text, err := Issue(key, Claims{Name: "a", Role: Write, Issued: time.Now(), Expires: time.Now().Add(time.Hour), Scope: Scope{Ops: 1}})
	require.NoError(t, err)
	var p payload
	_, _, err = parser.ParseUnverified(text, &p)
	require.NoError(t, err)
	require.NotContains(t, p.Audience, audience)
}

// BenchmarkForbidsBrief is what a token costs each plain write.
func BenchmarkForbidsBrief(b *testing.B) {
	brief := call.New(&api.Request{Request: &api.Request_Write{Write: &api.WriteRequest{
		Client: "scanner-17/2U55RO2SHRYW", Key: "parcel/1Z999AA10123456784",
		Ops: []*api.Op{api.NewAdd("cod_cents", 4000), api.NewAppend("history", "signed by the recipient")},
	}}}, nil).Brief()
	prefixes := []string{"van/17/", "parcel/"}
	for name, scope := range map[string]Scope{"wide": {}, "prefixes": {Prefixes: prefixes}, "both": {Prefixes: prefixes, Ops: 7}} {
		b.Run(name, func(b *testing.B) {
			grant := Grant{Claims: Claims{Name: "scanner-17", Role: Write, Scope: scope}}
			for b.ReportAllocs(); b.Loop(); {
				if grant.ForbidsBrief(brief) != nil {
					b.Fatal("refused")
				}
			}
		})
	}
}
