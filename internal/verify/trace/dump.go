package trace

import (
	"bufio"
	"fmt"
	"io"
)

// Dump writes the file at path in the JSON-lines form. Given a key, it leaves
// out the exchanges about other keys.
func Dump(out io.Writer, path, key string) error {
	r, err := Open(path)
	if err != nil {
		return err
	}
	defer r.Close()
	lines := bufio.NewWriter(out)
	fmt.Fprintln(lines, r.Header)
	for {
		item, err := r.Next()
		switch {
		case err == io.EOF:
			return lines.Flush()
		case err != nil:
			return err
		case item.Fault != nil:
			fmt.Fprintln(lines, item.Fault)
		case key == "" || item.Exchange.Request.Key() == key:
			fmt.Fprintln(lines, item.Exchange)
		}
	}
}
