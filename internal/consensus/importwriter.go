package consensus

// importChunkBytes is the size at which ImportRecords passes a chunk on.
const importChunkBytes = 1 << 20

// ImportRecords stages, as one import, the state machine's keys and values that produce writes in key order.
func (h *Host) ImportRecords(groupID uint32, importID uint64, produce func(write func(key, value []byte) error) error) error {
	var chunk Chunk
	err := produce(func(key, value []byte) error {
		if chunk.Records = appendField(appendField(chunk.Records, key), value); len(chunk.Records) < importChunkBytes {
			return nil
		}
		err := h.ImportChunk(groupID, importID, chunk)
		chunk = Chunk{Sequence: chunk.Sequence + 1, Records: chunk.Records[:0]}
		return err
	})
	if err != nil {
		return err
	}
	chunk.IsLast = true
	return h.ImportChunk(groupID, importID, chunk)
}
