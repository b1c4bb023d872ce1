package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/seqset"

// ListGenerations returns the generations of files.
func ListGenerations(files []*FileEntry) seqset.Set {
	generations := make([]uint64, len(files))
	for index, file := range files {
		generations[index] = file.GetGeneration()
	}
	return seqset.Of(generations...)
}
