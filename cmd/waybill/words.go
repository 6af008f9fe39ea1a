package main

import (
	"fmt"
	"strings"
)

// cutWord returns the first word of a text, and what follows its space. A word that begins with a quotation mark,
// single or double, lasts until the same mark stands before a space or the end.
func cutWord(text string) (word, rest string, more bool, _ error) {
	if !strings.HasPrefix(text, `"`) && !strings.HasPrefix(text, "'") {
		word, rest, more = strings.Cut(text, " ")
		return word, rest, more, nil
	}
	mark := text[:1]
	if word, rest, more = strings.Cut(text[1:], mark+" "); more {
		return word, rest, true, nil
	}
	if word, closed := strings.CutSuffix(text[1:], mark); closed {
		return word, "", false, nil
	}
	return "", "", false, fmt.Errorf("the quotation mark before %q is not closed: if it belongs to the text, put the other kind around that", text[1:])
}

// splitForm returns the words of a form of --with or --then. The state of a set and the event of an append are all
// that is left, and need no quotes.
func splitForm(text string) (words []string, _ error) {
	for {
		word, rest, more, err := cutWord(text)
		if len(words) == 3 && (words[0] == "set" || words[0] == "append") && (more || err != nil) {
			if words[0] == "append" || strings.HasPrefix(text, word+" ") {
				return append(words, text), nil
			} else if err == nil {
				err = fmt.Errorf("%q follows the quoted state", rest)
			}
		}
		if words, text = append(words, word), rest; err != nil || !more {
			return words, err
		}
	}
}
