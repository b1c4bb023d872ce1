// Package partition divides a run's peers or files among machines that start together.
package partition

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const maxCount = 100_000

// Slice is every Count-th item, from Index. The zero value is all items. *Slice is a flag value written INDEX/COUNT.
type Slice struct{ Index, Count int }

// GetCount returns the number of slices.
func (s *Slice) GetCount() int { return max(s.Count, 1) }

// Contains reports whether the item with itemIndex belongs to the slice.
func (s *Slice) Contains(itemIndex int) bool { return itemIndex%s.GetCount() == s.Index }

// CountItems returns the slice's part of totalCount items.
func (s *Slice) CountItems(totalCount int) int {
	return (totalCount - s.Index + s.GetCount() - 1) / s.GetCount()
}

// Set parses INDEX/COUNT.
func (s *Slice) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count || count > maxCount {
		return fmt.Errorf("slice is %q; expected INDEX/COUNT with 0 <= INDEX < COUNT <= %d", text, maxCount)
	}
	s.Index, s.Count = index, count
	return nil
}

func (s *Slice) String() string { return fmt.Sprintf("%d/%d", s.Index, s.GetCount()) }

// Type names the value in usage text.
func (s *Slice) Type() string { return "index/count" }

// CheckStartTime returns an error when a start time is set and has passed, since the slices would not run together.
func CheckStartTime(startTime time.Time) error {
	if lateness := time.Since(startTime); !startTime.IsZero() && lateness > 0 {
		return fmt.Errorf("start time %s passed %v before this machine was ready; choose a later one", startTime.Format(time.RFC3339), lateness.Round(time.Millisecond))
	}
	return nil
}
