package directory

// Rebind records that the data is now of another cluster, as a copy's is once it has an id of its own.
func (d *Directory) Rebind(clusterID string) error {
	if err := d.fs.Rename(d.path(dataName, clusterPrefix+d.Cluster), d.path(dataName, clusterPrefix+clusterID)); err != nil {
		return err
	}
	d.Cluster = clusterID
	return d.sync(dataName)
}
