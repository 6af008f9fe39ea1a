package owner

import "github.com/parcelwise/waybill/internal/model/entry"

// LogPrivate logs a private record that the owner itself never reads. It reports false if that must be tried again later.
func (o *Owner) LogPrivate(key string, head []byte) bool {
	if !o.env.Now.Sure() || !o.Serves() || !o.HasRoom() {
		return false
	}
	o.add(&entry.Write{Key: []byte(key), Head: head})
	return true
}
