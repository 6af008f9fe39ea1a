// Package escape keeps users' text from steering a terminal.
package escape

import (
	"fmt"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// JSON returns encoded JSON with an escape for each character that JSON allows, but a terminal would act on or hide. Those are only ever within strings.
func JSON(encoded []byte) []byte {
	text := make([]byte, 0, len(encoded))
	for _, r := range string(encoded) {
		if ' ' <= r && r <= '~' || r == '\n' || strconv.IsPrint(r) {
			text = utf8.AppendRune(text, r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			text = fmt.Appendf(text, `\u%04x`, unit)
		}
	}
	return text
}
