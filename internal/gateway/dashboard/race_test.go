//go:build race

package dashboard

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
