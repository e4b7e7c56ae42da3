package advice

import "testing"

func TestCommandQuotesNames(t *testing.T) {
	const expected = "`holdfast explain ada@corp.example+laptop 'o'\\''brien' '$(x) ?y?'`"
	if actual := FormatCommand("explain %s %s %s", "ada@corp.example+laptop", "o'brien", "$(x) `y`"); actual != expected {
		t.Errorf("command = %s, expected %s", actual, expected)
	}
}
