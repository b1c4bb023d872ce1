//go:build race

package names

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
