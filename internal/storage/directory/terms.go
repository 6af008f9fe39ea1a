package directory

// Terms returns the file of the terms that the node has witnessed.
func (d *Directory) Terms() string { return d.path(dataName, "witnessed-terms") }
