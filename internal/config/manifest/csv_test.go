package manifest

import (
	"fmt"
	"testing"

	"golang.org/x/text/encoding/unicode"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestParseCSV(t *testing.T) {
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("name\tnote\tattributes\r\nmüller\t\tx\r\n")
	if err != nil {
		t.Fatal(err)
	}
	for name, testCase := range map[string]struct{ text, expected string }{
		"plain":           {"name,attributes\na,x y\n007,\"x, y\"\nc,\nd,", "f:2 a [x y];f:3 007 [x y];f:4 c [];f:5 d [];"},
		"BOM and CRLF":    {"\ufeffname,attributes\r\na,x\r\n", "f:2 a [x];"},
		"CR":              {"name,attributes\ra,x\rb,y", "f:2 a [x];f:3 b [y];"},
		"semicolons":      {"sep=;\nName;Attributes\na;x,y\n", "f:3 a [x y];"},
		"UTF-16 and tabs": {utf16Text, "f:2 müller [x];"},
		"other columns":   {"Note, ATTRIBUTES , \"Name\"\n\xfc, \"x\ny\", a\u00a0\n,z,b,,", "f:2 a [x y];f:4 b [z];"},
		"wrapped header":  {"\nname,attributes,\"Serial\r\nnumber\"\r\na,x,5\r\n", "f:4 a [x];"},
		"empty last cell": {"name,attributes,note,\na,x,y,\nb,x,,,\n", "f:2 a [x];f:3 b [x];"},
		"title and gaps":  {"Fleet,\n,\nname,attributes\n,\n\na,x\nname,attributes\n , \n", "f:6 a [x];"},
	} {
		objects, err := ParseCSV("f", []byte(testCase.text))
		if summary := summarizeIdentities(objects); err != nil || summary != testCase.expected {
			t.Errorf("%s: parsed %q, %v, expected %q", name, summary, err, testCase.expected)
		}
	}
}

func TestParseCSVNamesTheBadRow(t *testing.T) {
	const header = "name,attributes\n"
	for name, testCase := range map[string]struct{ text, expected string }{
		"empty name":          {header + "a,x\n,y", `f:3: identity "": name is empty`},
		"invalid name":        {header + "a b,x", `f:2: identity "a b"`},
		"duplicate":           {header + "a,x\nb,x\na,y", `f:4: identity "a": duplicate of the definition at f:2`},
		"unquoted comma":      {header + "a,x,y", "f:2: the row has 3 cells"},
		"shifted cells":       {"name,attributes,note\na,x, y,\n", "f:2: the row has 4 cells"},
		"ditto marks":         {"name\tattributes\tnote\na\tx\t\"\nb\tx\t\"\n", "f:2: a lone double quote"},
		"inner ditto marks":   {"name,note,attributes\na,\",x\nb,\",y\n", "f:2: a lone double quote"},
		"spaced ditto marks":  {header + "a, \" \nb, \"\n", "f:2: a lone double quote"},
		"open quote":          {header + "a,x\nb,\"x\nc,y\n", "f:3: invalid CSV"},
		"Windows-1252":        {header + "m\xfcller,x", "f:2: the row is not valid UTF-8"},
		"rounded number":      {header + "3.52099E+14,x", "f:2: name \"3.52099E+14\" is a number"},
		"lower-case exponent": {header + "3.52099e+14,x", "f:2: name \"3.52099e+14\" is a number"},
		"total with a colon":  {header + "a,x\nTotal:,1", "f:3: name \"Total:\""},
		"short row":           {"name,site,attributes\na,Leeds\nb,York,x\n", "f:2: the row has 2 cells"},
		"name alone":          {header + "c,\nd", "f:3: the row has 1 cells"},
		"truncated cell":      {"name,attributes,site\na,x y,Leeds\nb,x", "f:3: the file ends after 2"},
		"swapped header":      {header + "a,x\nattributes,name\ny,b", "f:3: the row is a header"},
		"unnamed last column": {"name,attributes,\na,x,y", "f:2: the row has 3 cells"},
		"unnamed column":      {"name,attributes,,site\na,x,y,", "f:2: the cell after attributes"},
		"wide comma":          {header + "a,x，y", `f:2: attributes "x，y" has one of`},
		"missing column":      {"name,labels\na,x", "f:1: no header"},
		"repeated column":     {"name,attributes,attributes\na,x,y", "f:1: the header has two"},
		"no rows":             {header, "f:1: no row"},
	} {
		_, err := ParseCSV("f", []byte(testCase.text))
		expectInvalid(t, name, err, testCase.expected)
	}
}

func TestImportKeepsTheAdminFlag(t *testing.T) {
	objects, err := ParseCSV("f", []byte("name,attributes\nroot,x"))
	if err != nil {
		t.Fatal(err)
	}
	snapshot, _, err := applyToEmpty(t, parseValid(t, []byte("{kind: Identity, name: root, admin: true}"))).Apply(2, &apiv1.Transaction{Puts: objects})
	if err != nil {
		t.Fatal(err)
	}
	if root, _ := snapshot.IdentityByName("root"); !root.Admin || len(root.Attributes) != 1 {
		t.Errorf("identity = %+v", root)
	}
}

func FuzzParseCSV(f *testing.F) {
	f.Add([]byte("title\nname,attributes\na,\"x, y\"\nb,\n"))
	f.Add([]byte("\ufeffattributes;name\r\nx y;a\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		objects, err := ParseCSV("f", data)
		if err == nil {
			checkExportRoundTrip(t, applyToEmpty(t, &apiv1.Transaction{Puts: objects}))
		} else if !locatedError.MatchString(err.Error()) {
			t.Errorf("error = %v, expected a file and line", err)
		}
	})
}

func BenchmarkParseCSV300000(b *testing.B) {
	data := []byte("name,attributes\r\n")
	for index := range 300_000 {
		data = fmt.Appendf(data, "scanner-%d,\"scanner, site-%d\"\r\n", index, index%3700)
	}
	for b.Loop() {
		if _, err := ParseCSV("f", data); err != nil {
			b.Fatal(err)
		}
	}
}

func TestOnlyAnImportedCellOfTheLastRowMayBeTruncated(t *testing.T) {
	for text, expected := range map[string]bool{
		"name,attributes\na,x":           true,
		"name,attributes\na,":            true,
		"attributes,name\nx,a":           true,
		"name,attributes\na,x\n":         false,
		"name,attributes\na,\"x\"":       false,
		"name,attributes,notes\na,x,new": false,
		"name,attributes\na,x\n,":        false,
		"name,attributes\na,x\n  ":       false,
	} {
		if actual := MayEndWithinCell([]byte(text)); actual != expected {
			t.Errorf("MayEndWithinCell(%q) = %t, expected %t", text, actual, expected)
		}
	}
}
