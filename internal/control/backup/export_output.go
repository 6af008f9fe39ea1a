package backup

import "io"

// atomicWrite is the most that a pipe takes in one piece, so a kill can't tear such a write.
const atomicWrite = 4096

// exportOutput passes lines of JSON on so that the output stops within a line until it is closed.
// Whoever reads an export that has failed or was killed thus gets an error, or nothing at all.
type exportOutput struct {
	out  io.Writer
	held []byte
}

func (o *exportOutput) writeLine(line []byte) error {
	o.held = append(append(o.held, line...), '\n')
	rest := o.held
	for len(rest) > atomicWrite {
		size := atomicWrite
		for rest[size] == '\n' || rest[size-1] == '\n' {
			size--
		}
		if _, err := o.out.Write(rest[:size]); err != nil {
			return err
		}
		rest = rest[size:]
	}
	o.held = o.held[:copy(o.held, rest)]
	return nil
}

// close is only for an export that is complete.
func (o *exportOutput) close() error {
	_, err := o.out.Write(o.held)
	return err
}
