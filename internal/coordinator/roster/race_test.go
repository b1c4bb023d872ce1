//go:build race

package roster

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
