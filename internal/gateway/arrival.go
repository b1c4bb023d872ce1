package gateway

import "context"

// CheckArrival refuses a client's read of a whole file before its lookups, while reads wait for CPU time. It spares a file
// that is in memory, which costs little more than its refusal. findHash returns the file's hash if that needs no lookup.
func (g *Gateway) CheckArrival(ctx context.Context, findHash func() (sha256 [32]byte, isKnown bool)) error {
	return g.admission.CheckRead(ctx, func() bool {
		sha256, isKnown := findHash()
		resolver := g.resolver.Load()
		if !isKnown || resolver == nil {
			return false
		}
		file := resolver.PeekLocation(sha256)
		return file != nil && g.reader.IsFileInMemory(describeFile(file, sha256))
	})
}
