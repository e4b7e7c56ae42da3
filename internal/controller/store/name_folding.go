package store

import (
	"cmp"
	"slices"
	"strings"
)

// foldedRange maps the characters from first to last to the space-separated entries of forms, which repeat.
type foldedRange struct {
	first, last rune
	forms       string
}

// foldedRanges lists, in order, each character that the transitional mapping of IDNA (Unicode 15) turns into nothing, or into dots
// and characters of an addressable service's name. The list is fixed because all controllers must decide alike: an edit needs a new revision.
var foldedRanges = []foldedRange{
	{'A', 'Z', "a b c d e f g h i j k l m n o p q r s t u v w x y z"},
	{0xaa, 0xaa, "a"}, {0xad, 0xad, ""}, {0xb2, 0xb3, "2 3"}, {0xb9, 0xba, "1 o"}, {0xdf, 0xdf, "ss"}, {0x132, 0x133, "ij"}, {0x17f, 0x17f, "s"},
	{0x1c7, 0x1cc, "lj lj lj nj nj nj"}, {0x1f1, 0x1f3, "dz"}, {0x2b0, 0x2b0, "h"}, {0x2b2, 0x2b3, "j r"}, {0x2b7, 0x2b8, "w y"},
	{0x2e1, 0x2e3, "l s x"}, {0x34f, 0x34f, ""}, {0x180b, 0x180d, ""}, {0x180f, 0x180f, ""}, {0x1d2c, 0x1d2c, "a"}, {0x1d2e, 0x1d2e, "b"},
	{0x1d30, 0x1d31, "d e"}, {0x1d33, 0x1d3a, "g h i j k l m n"}, {0x1d3c, 0x1d3c, "o"}, {0x1d3e, 0x1d43, "p r t u w a"},
	{0x1d47, 0x1d49, "b d e"}, {0x1d4d, 0x1d4d, "g"}, {0x1d4f, 0x1d50, "k m"}, {0x1d52, 0x1d52, "o"}, {0x1d56, 0x1d58, "p t u"},
	{0x1d5b, 0x1d5b, "v"}, {0x1d62, 0x1d65, "i r u v"}, {0x1d9c, 0x1d9c, "c"}, {0x1da0, 0x1da0, "f"}, {0x1dbb, 0x1dbb, "z"},
	{0x1e9e, 0x1e9e, "ss"}, {0x200b, 0x200d, ""}, {0x2060, 0x2060, ""}, {0x2064, 0x2064, ""}, {0x2070, 0x2071, "0 i"},
	{0x2074, 0x2079, "4 5 6 7 8 9"}, {0x207f, 0x2089, "n 0 1 2 3 4 5 6 7 8 9"}, {0x2090, 0x2093, "a e o x"}, {0x2095, 0x209c, "h k l m n p s t"},
	{0x20a8, 0x20a8, "rs"}, {0x2102, 0x2102, "c"}, {0x210a, 0x210e, "g h h h h"}, {0x2110, 0x2113, "i i l l"}, {0x2115, 0x2116, "n no"},
	{0x2119, 0x211d, "p q r r r"}, {0x2120, 0x2122, "sm tel tm"}, {0x2124, 0x2124, "z"}, {0x2128, 0x2128, "z"}, {0x212a, 0x212a, "k"},
	{0x212c, 0x212d, "b c"}, {0x212f, 0x2131, "e e f"}, {0x2133, 0x2134, "m o"}, {0x2139, 0x2139, "i"}, {0x213b, 0x213b, "fax"},
	{0x2145, 0x2149, "d d e i j"}, {0x2160, 0x217f, "i ii iii iv v vi vii viii ix x xi xii l c d m"},
	{0x2460, 0x2473, "1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20"},
	{0x24b6, 0x24ea, "a b c d e f g h i j k l m n o p q r s t u v w x y z a b c d e f g h i j k l m n o p q r s t u v w x y z 0"},
	{0x2c7c, 0x2c7d, "j v"}, {0x3002, 0x3002, "."}, {0x3250, 0x325f, "pte 21 22 23 24 25 26 27 28 29 30 31 32 33 34 35"},
	{0x32b1, 0x32bf, "36 37 38 39 40 41 42 43 44 45 46 47 48 49 50"}, {0x32cc, 0x32cf, "hg erg ev ltd"},
	{0x3371, 0x337a, "hpa da au bar ov pc dm dm2 dm3 iu"}, {0x3380, 0x3381, "pa na"}, {0x3383, 0x338b, "ma ka kb mb gb cal kcal pf nf"},
	{0x338e, 0x3394, "mg kg hz khz mhz ghz thz"}, {0x3396, 0x339a, "ml dl kl fm nm"}, {0x339c, 0x33a6, "mm cm km mm2 cm2 m2 km2 mm3 cm3 m3 km3"},
	{0x33a9, 0x33ad, "pa kpa mpa gpa rad"}, {0x33b0, 0x33b1, "ps ns"}, {0x33b3, 0x33b5, "ms pv nv"}, {0x33b7, 0x33bb, "mv kv mv pw nw"},
	{0x33bd, 0x33bf, "mw kw"}, {0x33c3, 0x33c5, "bq cc cd"}, {0x33c8, 0x33d7, "db gy ha hp in kk km kt lm ln log lx mb mil mol ph"},
	{0x33d9, 0x33dd, "ppm pr sr sv wb"}, {0x33ff, 0x33ff, "gal"}, {0xa7f2, 0xa7f4, "c f q"}, {0xfb00, 0xfb06, "ff fi fl ffi ffl st st"},
	{0xfe00, 0xfe0f, ""}, {0xfe33, 0xfe34, "_"}, {0xfe4d, 0xfe4f, "_"}, {0xfe63, 0xfe63, "-"}, {0xfeff, 0xfeff, ""}, {0xff0d, 0xff0e, "- ."},
	{0xff10, 0xff19, "0 1 2 3 4 5 6 7 8 9"}, {0xff21, 0xff3a, "a b c d e f g h i j k l m n o p q r s t u v w x y z"}, {0xff3f, 0xff3f, "_"},
	{0xff41, 0xff5a, "a b c d e f g h i j k l m n o p q r s t u v w x y z"}, {0xff61, 0xff61, "."}, {0x107a5, 0x107a5, "q"},
	{0x1bca0, 0x1bca3, ""}, {0x1d400, 0x1d6a3, "a b c d e f g h i j k l m n o p q r s t u v w x y z"}, {0x1d7ce, 0x1d7ff, "0 1 2 3 4 5 6 7 8 9"},
	{0x1f12b, 0x1f12e, "c r cd wz"}, {0x1f130, 0x1f14f, "a b c d e f g h i j k l m n o p q r s t u v w x y z hv mv sd ss ppv wc"},
	{0x1f16a, 0x1f16c, "mc md mr"}, {0x1f190, 0x1f190, "dj"}, {0x1fbf0, 0x1fbf9, "0 1 2 3 4 5 6 7 8 9"}, {0xe0100, 0xe01ef, ""},
}

// foldLastLabel returns the last DNS label of name. It is exact for each label that can be the name of an addressable service.
func foldLastLabel(name string) string {
	var builder strings.Builder
	for _, character := range name {
		index, _ := slices.BinarySearchFunc(foldedRanges, character, func(entry foldedRange, target rune) int { return cmp.Compare(entry.last, target) })
		if index == len(foldedRanges) || character < foldedRanges[index].first {
			builder.WriteRune(character)
			continue
		}
		forms := strings.Split(foldedRanges[index].forms, " ")
		builder.WriteString(forms[int(character-foldedRanges[index].first)%len(forms)])
	}
	folded := strings.TrimSuffix(builder.String(), ".")
	return folded[strings.LastIndexByte(folded, '.')+1:]
}
