//go:build race

package lease

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
