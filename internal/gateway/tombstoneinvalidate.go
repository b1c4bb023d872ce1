package gateway

// InvalidateTombstones records on disk that the tombstones may be incomplete, as those of a damaged file are. Until a shard's
// leader has supplied them again, its files are read only through the catalog. That takes effect even if it returns an error.
func (g *Gateway) InvalidateTombstones() error {
	l := g.tombstones
	l.mutex.Lock()
	l.isDamaged = true
	clear(l.loadReceipts)
	l.mutex.Unlock()
	if shards := g.shards.Load(); shards != nil {
		for _, s := range *shards {
			s.reloadCount.Add(1)
		}
	}
	return l.syncFile()
}
