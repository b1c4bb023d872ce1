package fetch

// SumCapacity returns the total uplink of a file's healthy holders, in bytes per second.
func (f *Fetcher) SumCapacity(file *File) float64 {
	t := newTransfer(f, Range{File: file})
	t.refreshHolders(t.startedAt)
	return t.sumCapacity()
}
