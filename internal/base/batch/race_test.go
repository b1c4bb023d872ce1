//go:build race

package batch

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
