package coordinator

// hasCatalogVersion reports whether leaders may propose the commands of version. A root replica that lags can only
// underestimate the cluster's version, so this needs no quorum.
func (c *coordinator) hasCatalogVersion(version uint32) bool {
	_, root := c.getRoot()
	return root.Directory.HasCatalogVersion(version)
}
