package escape

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

var plainWord = regexp.MustCompile(`^[\w./:,@+-]+$`)

// Shell returns a word that any POSIX shell reads as text, which must have no NUL.
// What a terminal would act on or hide is left to printf, as some shells lack $'…'. A line break can't be, and stays.
func Shell(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	var word strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		switch {
		case r == '\'':
			word.WriteString(`'\''`)
		case r == '\n' || r != utf8.RuneError && strconv.IsPrint(r):
			word.WriteRune(r)
		default:
			word.WriteString(`'"$(printf '`)
			for _, b := range []byte(text[:size]) {
				fmt.Fprintf(&word, `\%03o`, b)
			}
			word.WriteString(`')"'`)
		}
		text = text[size:]
	}
	return "'" + word.String() + "'"
}
