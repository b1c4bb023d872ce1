//go:build race

package presence

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
