package compact

// Size returns how many names the dictionary has.
func (d *Dictionary) Size() int { return len(d.shapes.ends) + len(d.clients.ends) }

// AppendTo appends all the names, for Extend on an empty dictionary.
func (d *Dictionary) AppendTo(buf []byte) []byte {
	var shapes, clients index
	return clients.appendNew(shapes.appendNew(buf, &d.shapes), &d.clients)
}
