//go:build race

package goroutine

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
