package importfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/parcelwise/waybill/internal/model/record"
)

// read describes each piece on a line.
func read(t *testing.T, text string, options Options) (described string, _ *Contents, _ error) {
	options.Now = 1_800_000_000_000_000
	contents, err := Read(t.Context(), strings.NewReader(text), options, func(encoded Piece) error {
		var p record.Piece
		require.NoError(t, p.Decode(encoded.Data))
		require.NoError(t, p.Check(options.Now))
		described += string(p.Key)
		for _, c := range p.Counters {
			described += fmt.Sprintf(" %s=%d", c.Field, c.Total)
		}
		for _, s := range p.States {
			described += fmt.Sprintf(" %s=%q", s.Field, s.State)
		}
		for _, h := range p.Histories {
			described += fmt.Sprintf(" %s[%d..%d]", h.Field, h.First, h.Length)
			for _, e := range h.Events {
				described += fmt.Sprintf(" %q/%s/%d", e.Text, e.Client, e.Seq)
			}
		}
		if p.ExpiresAt != 0 {
			described += fmt.Sprint(" until ", p.ExpiresAt)
		}
		described += "\n"
		return nil
	})
	return described, contents, err
}

func TestCSVAsItIsReallySaved(t *testing.T) {
	const table = "key,city,cents\n1Z9,Köln,4000\n1Z8,\"Bath, UK\",-5\n1Z7,,0\n"
	const want = "1Z9 cents=4000 city=\"Köln\"\n1Z8 cents=-5 city=\"Bath, UK\"\n1Z7 cents=0\n"
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("key\tcity\tcents\r\n1Z9\tKöln\t4000\r\n1Z8\tBath, UK\t-5\r\n1Z7\t\t0\r\n")
	require.NoError(t, err)
	for name, text := range map[string]string{
		"PostgreSQL":        table,
		"psql":              table + "\\.\n(3 rows)\n",
		"Excel":             "\ufeff" + strings.ReplaceAll(table, "\n", "\r\n"),
		"Macintosh":         strings.ReplaceAll(table, "\n", "\r"),
		"Unicode text":      wide,
		"semicolons":        "sep=;\nKey;city;cents\n1Z9;Köln;4000\n1Z8;Bath, UK;-5\n1Z7;;0\n",
		"a title":           "\"Parcels\" of May,,\n,,\n\n" + table + ",,\n",
		"empty columns":     ",key,city,cents,,\n,1Z9,Köln,4000,,\n,1Z8,\"Bath, UK\",-5,,\n,1Z7,,0,,\n",
		"spaces":            "key, city, cents\n1Z9 , Köln  , 4000\n1Z8, \"Bath, UK\", -5\n1Z7, , 0\n",
		"a repeated header": strings.Replace(table, "1Z7", "key,city,cents\n1Z7", 1),
		"two from Excel":    "\ufeff" + strings.Replace(table, "1Z7", "\ufeffkey,city,cents\n1Z7", 1),
		"Macintosh, edited": strings.ReplaceAll(table, "\n", "\r") + "\n",
		"sqlcmd":            strings.Replace(table, "1Z9", "---,----,-----\n1Z9", 1),
	} {
		got, _, err := read(t, text, Options{})
		require.NoError(t, err, name)
		require.Equal(t, want, got, name)
	}
	got, _, err := read(t, strings.Replace(table, "ö", "\xf6", 1), Options{Encoding: "windows-1252"})
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestRowsOfOneKeyMakeAHistory(t *testing.T) {
	got, contents, err := read(t, "id,zip,scan,row,expires_at\n9,01234,\"in\nhub \",1,2027-03-01 17:30:00.5+01\n9,01234,out,2,\n8,55555,,3,infinity\n8,55555,,4,9999-12-31 23:59:59Z\n",
		Options{Key: "id", Prefix: "parcel/", States: []string{"zip"}, Histories: []string{"scan"}, Ignored: []string{"row"}})
	require.NoError(t, err)
	require.Equal(t, `parcel/9 zip="01234" scan[1..2] "in\nhub "/import/0 "out"/import/0 until 1803918600500000`+"\nparcel/8 zip=\"55555\"\n", got)
	require.Equal(t, []string{"id is the key, zip is a state, scan is a history, row is left out, expires_at is the deadline"}, contents.Notes)
}

func TestRowsThatOnlyLookDoubtfulAreRecords(t *testing.T) {
	for _, c := range []struct {
		text, want string
		Options
	}{
		{text: "key,n\np1,1\np2,2\np3,3\n", want: "p1 n=1\np2 n=2\np3 n=3\n"},
		{text: "key,n,s\nBonn,1,x\nJena,2,y\nUlm,3,z\n", want: "Bonn n=1 s=\"x\"\nJena n=2 s=\"y\"\nUlm n=3 s=\"z\"\n"},
		{"key,n\nBonn,1\nJena,2\nUlm,3\n", "Bonn n=1\nJena n=2\nUlm n=3\n", Options{NoTotals: true}},
		{"key,n\na,40", "a n=40\n", Options{NoFinalNewline: true}},
		{text: "key,n\na,40\n(1 row)", want: "a n=40\n"},
		{text: "key,n,expires_at\na,1,10000-01-01 00:59:59+01\n", want: "a n=1\n"},
		{"key,h\na,  stop 1\n", `a h[1..1] "  stop 1"/import/0` + "\n", Options{Histories: []string{"h"}}},
	} {
		got, _, err := read(t, c.text, c.Options)
		require.NoError(t, err, c.text)
		require.Equal(t, c.want, got)
	}
}

func TestJSONKeepsPositionsAndIds(t *testing.T) {
	got, _, err := read(t, "\ufeff"+`{"key":"a","counters":{"n":-1},"histories":{"h":"8","t":"3"},"expiresAt":"1900000000000000",`+
		`"events":{"t":{},"h":{"events":[{"position":"8","event":"x","client":"c","seq":"1700000000000000"}]}}}`+"\r\n\r\n"+
		`{"key":"b","events":{"h":{"events":[{"event":"y"}]}}}`, Options{})
	require.NoError(t, err)
	require.Equal(t, `a n=-1 h[8..8] "x"/c/1700000000000000 t[4..3] until 1900000000000000`+"\n"+`b h[1..1] "y"/import/0`+"\n", got)
}

const (
	cut    = `{"cut":{"time":"1700000000000000"}}` + "\n"
	good   = `{"key":"a","counters":{"n":"1"}}` + "\n"
	queued = `{"queued":{"client":"c","seq":"1700000000000000","followUp":{"key":"a","ops":[{"add":{"field":"n","amount":"2"}}]}}}` + "\n"
)

func end(lines int) string { return fmt.Sprintf(`{"end":{"lines":"%d"}}`+"\n", lines) }

func TestACommitGoesBeforeTheFollowUpsThatWaitForItsLock(t *testing.T) {
	commit := strings.Replace(queued, `"client"`, `"lock":{},"client"`, 1)
	_, contents, err := read(t, cut+good+queued+commit+`{"refused":{"position":"1"}}`+"\n"+end(4), Options{})
	require.NoError(t, err)
	require.Equal(t, []int{4, 3}, []int{contents.Queued["a"][0].Line, contents.Queued["a"][1].Line})
	require.Len(t, contents.Notes, 1)
	require.Contains(t, contents.Notes[0], "line 5: the old cluster listed this as refused")
}

func TestAnErrorNamesItsLine(t *testing.T) {
	many := strings.Repeat(good, 20_000) // These fill several chunks.
	event := func(fields string) string {
		return `{"key":"a","events":{"h":{"events":[{"event":"x"},{` + fields + `}]}}}`
	}
	for _, bad := range [][2]string{
		{many + good[:20], "line 20001: the line ends too early"},
		{many + "nonsense\n" + many + "more", "line 20001: it is not JSON"},
		{good + `{"key":"a","counter":{}}`, `line 2: "/counter" is unknown`},
		{`{"key":"a","counters":{"n":1.5}}`, `line 1: "/counters/n" has the wrong value: 1.5 is not a whole number`},
		{`{"key":"a","counters":{"n":1,"n":2}}`, "line 1: it is not JSON: duplicate"},
		{`{"key":"a","counters":{"n":1},"states":{"n":"x"}}`, `line 1: the record has two fields with the name "n"`},
		{`{"key":"a","states":{"s":"` + "\xff" + `"}}`, "line 1: it is not JSON: invalid UTF-8"},
		{`{"key":"a"}`, "line 1: the record has no field"},
		{`{"counters":{"n":1}}`, "line 1: the key is missing"},
		{`{"key":"a","counters":{"n":1},"expiresAt":1900000000}`, "line 1: the deadline 1900000000 is not a time"},
		{`{"key":"a","histories":{"h":"7"}}`, "line 1: the history \"h\" has a length and no events: export with --events"},
		{`{"key":"a","histories":{"h":"7"},"events":{"h":{"events":[{"position":1}]}}}`, `line 1: the history "h" has the length 7, and 1 events`},
		{event(`"position":3`), `line 1: the history "h" has the position 3 where 2 is due`},
		{event(`"seq":5`), `line 1: event 2 of "h": the seq 5 is not a time`},
		{event(`"seq":1900000000000000`), "is later than the cluster's time"},
		{"[\n" + good + "]", "line 1: this is a list in JSON"},

		{good + queued, "line 2: only the export of a cut can have this line"},
		{cut + many + queued, "line 20002: the export of a cut stops here"},
		{cut + many + end(20_001), "line 20002: the cut had 20001 lines before its end, and the file has 20000"},
		{cut + good + end(1) + good, "line 4: the export of a cut has ended"},
		{good + cut + end(0), "line 2: the export of a cut begins here"},
		{cut + strings.Replace(queued, `"n"`, `""`, 1) + end(1), "line 2: field is missing"},

		{"id,n\n1,2\n", `line 1: the file needs a header with the column "key"`},
		{"key,n,N\n", `line 1: two columns have the name "N"`},
		{"title\nkey,s\na,\"x\ny\"\nb,\"open\nc,z\n", "line 5: extraneous or missing \" in quoted-field"},
		{"key,n\na,1\nb,1,234\n", "line 3: the row has 3 cells, and the header has 2"},
		{"key,n\na,1\nb,\"1,234\"\n", `line 3: "n" has "1,234", which may be a number or a text`},
		{"key,n\na,40.00\n", `line 2: "n" has "40.00"`},
		{"key,n\na,€ 40\n", `line 2: "n" has "€ 40"`},
		{"key,zip\na,01234\n", `line 2: "zip" has "01234"`},
		{"key,n\na,1\nb,NULL\n", `line 3: "n" has "NULL", which makes it a state, and line 2 made it a counter`},
		{"key,n\na,1\na,2\n", "line 3: the row above has the same key"},
		{"key,n\na,1\n,2\n", `line 3: the column "key" is empty`},
		{"key,n\na,\n", "line 2: the record has no field"},
		{"key,n\n1.23E+11,1\n", "line 2: the key \"1.23E+11\" is a number that a spreadsheet has rounded"},
		{"key,n\n1E+21,1\n", "line 2: the key \"1E+21\" is a number that a spreadsheet has rounded"},
		{"key,from,to\na,x,y\nkey,to,from\nb,y,x\n", "line 3: this is a second header"},
		{"key,s\na,K\xf6ln\n", "line 2: the text is not UTF-8"},
		{"key,s\ra,K\xf6ln\rb,York\r", "line 2: the text is not UTF-8"},
		{"\xff\xfek\x00e\x00y\x00,\x00s\x00\n\x00a\x00,\x00\x3d\xd8", "line 2: the text is not in the file's encoding"},
		{"key\ts\na\t\\N\n", `line 2: \N is the NULL of PostgreSQL's text format`},
		{"key,n,expires_at\na,1,01/02/2028\n", "line 2: expires_at has \"01/02/2028\", and needs a time with its zone"},
		{"key,n\na,1\nb,2\nTotal,3\n", `line 4: "n" has the sum of the rows above`},
		{"key,city\na,Bath\nb,Yo\x00\x00", "line 3: the row has a NUL character"},
		{"key,n\n1,1000\n2,3000\nErgebnis,4000\n", `line 4: "n" has the sum of the rows above`},
		{"key,n\nBonn,1000\nJena,3000\nΣύνολο,4000\n", `line 4: "n" has the sum of the rows above`},
		{"key,n\nA1,1\nA2,3\nA2 Ergebnis,4\nB1,7\n", `line 4: "n" has the sum of the rows above`},
		{"key,cents\na,1250\nb,40", "line 3: the last line has no line break"},
		{"key,cen", "line 1: the last line has no line break"},
		{"key,n\na,1\nb,2\n(5 rows)\n", "line 4: the footer counts 5 rows, and the file has 2"},
		{"key,s\na,x\n-,-\n", "line 3: the row has only dashes"},
		{"a,out,Bonn\nkey,state,city\nb,in,Jena\n", "line 1: this line is above the header, and looks like a row"},
		{"key,state,city\n1,out,Bonn\nkey,status,depot\n2,in,D7\n", "line 3: this is a second header"},
		{"key,state,city\n1,out,Bonn\nparcel,state,city\n2,in,D7\n", "line 3: this is a second header"},
		{"key,state\n1,out\n\ufeffparcel,depot\n2,D7\n", "line 3: this is a second header"},
		{"key,n,expires_at\na,1,infinity\na,1,2030-01-01 00:00:00Z\n", "line 3: the row above has the same key"},
		{" \n", "the file is empty"},
		{"PK\x03\x04", "line 1: this is no text"},
	} {
		_, _, err := read(t, bad[0], Options{})
		require.ErrorContains(t, err, bad[1])
	}
}
