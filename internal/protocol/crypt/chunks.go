package crypt

// ChunkRange is a file's chunks from First up to, and excluding, End.
type ChunkRange struct{ First, End int64 }

// CoverBytes returns the chunks that hold a byte range. The empty file's range is its one chunk.
func CoverBytes(offset, length int64) ChunkRange {
	return ChunkRange{offset / ChunkSize, (offset+max(length, 1)-1)/ChunkSize + 1}
}

// GetPrefix returns the start of r up to the next multiple of alignment.
func (r ChunkRange) GetPrefix(alignment int64) ChunkRange {
	return ChunkRange{r.First, min(r.End, (r.First/alignment+1)*alignment)}
}

// SplitAt yields the parts of r between the multiples of alignment.
func (r ChunkRange) SplitAt(alignment int64) func(yield func(ChunkRange) bool) {
	return func(yield func(ChunkRange) bool) {
		for rest := r; rest.First < rest.End; rest.First = rest.GetPrefix(alignment).End {
			if !yield(rest.GetPrefix(alignment)) {
				return
			}
		}
	}
}

// ExtendTo returns r with both ends moved outward to multiples of alignment, within a file of fileSize bytes.
func (r ChunkRange) ExtendTo(alignment, fileSize int64) ChunkRange {
	return ChunkRange{r.First / alignment * alignment, min((r.End+alignment-1)/alignment*alignment, CountChunks(fileSize))}
}

// ContainsChunk reports whether r has the chunk at index.
func (r ChunkRange) ContainsChunk(index int64) bool { return r.First <= index && index < r.End }

// CountChunks returns the number of chunks in r.
func (r ChunkRange) CountChunks() int64 { return r.End - r.First }

// GetPlainOffset returns the offset of r in the plaintext.
func (r ChunkRange) GetPlainOffset() int64 { return r.First * ChunkSize }

// GetPlainLength returns the length of r in the plaintext of fileSize bytes.
func (r ChunkRange) GetPlainLength(fileSize int64) int64 {
	return min(fileSize, r.End*ChunkSize) - r.GetPlainOffset()
}

// GetSealedOffset returns the offset of r in the ciphertext.
func (r ChunkRange) GetSealedOffset() int64 { return r.First * SealedChunkSize }

// GetSealedLength returns the length of r in the ciphertext of a file of fileSize bytes.
func (r ChunkRange) GetSealedLength(fileSize int64) int64 {
	return r.GetPlainLength(fileSize) + r.CountChunks()*tagSize
}
