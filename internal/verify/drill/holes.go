package drill

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/parcelwise/waybill/internal/storage/store"
)

// checkForHoles fails if a node has met a pointer without its events. No fault causes that, and the repair would hide it from the audit.
func (d *drill) checkForHoles() (err error) {
	for _, n := range d.cluster.Nodes() {
		log, failed := os.ReadFile(n.Log)
		if err = errors.Join(err, failed); bytes.Contains(log, []byte(store.HoleMessage)) {
			err = errors.Join(err, fmt.Errorf("the store of %s has lost events: see %s", n.Name, n.Log))
		}
	}
	return err
}
