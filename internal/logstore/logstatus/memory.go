package logstatus

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// listMemoryShortages covers every server, because each gateway announces a log store.
func (v Views) listMemoryShortages() (lines []string) {
	uses := map[string]*logstorepb.MemoryUse{}
	for address, view := range v {
		uses[address] = view.GetMemory()
		for _, announcement := range view.GetAnnouncements() {
			uses[announcement.Address] = announcement.Memory
		}
	}
	for _, address := range slices.Sorted(maps.Keys(uses)) {
		if use := uses[address]; use.GetRequiredBytes() > use.GetBudgetBytes() {
			lines = append(lines, fmt.Sprintf("server %s lacks memory: it needs %s, and its budget is %s; add memory or servers",
				address, humanize.IBytes(uint64(use.RequiredBytes)), humanize.IBytes(uint64(use.BudgetBytes))))
		}
	}
	return lines
}
