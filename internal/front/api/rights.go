package api

import (
	"net/http"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// right is what a route needs of its caller, and how current the node's revocations must be for it.
// A route about a document also needs that document within the caller's reach.
type right struct {
	access.Need
	anyone    bool // it has no roles, and is open to all
	early     bool // needed to mend a node that cannot read the revocations yet
	risky     bool // and unless the list is current, only for a credential that is newer than it
	shutsOut  bool // it only takes rights away, so even a node that is cut off does it
	ownPlace  bool // a reader may change what it says of that reader alone
	tokenURLs bool // the credential may come in the URL
	exact     bool // it sets a right, a limit or the like, so its body may have no unknown field
}

var (
	administrators = []auth.Role{auth.Administrator}
	people         = []auth.Role{auth.Editor, auth.Administrator}
	writers        = []auth.Role{auth.Editor, auth.Agent, auth.Administrator}
	spenders       = []auth.Role{auth.Agent, auth.Administrator}

	toNothing    = right{anyone: true}
	toRead       = right{Need: access.Need{Roles: auth.Roles}}
	toAccount    = right{Need: access.Need{Roles: auth.Roles, Administers: true}}
	toWatch      = right{Need: toRead.Need, tokenURLs: true}
	toMarkSeen   = right{Need: toRead.Need, ownPlace: true}
	toObserve    = right{Need: toRead.Need, early: true}
	toSignOut    = right{Need: toRead.Need, shutsOut: true}
	toReadAll    = right{Need: access.Need{Roles: auth.Roles, EveryDoc: true}}
	toEdit       = right{Need: access.Need{Roles: writers}}
	toAmend      = right{Need: toEdit.Need, exact: true}
	toChangeText = right{Need: access.Need{Roles: writers, ChangesText: true}}
	toCreate     = right{Need: access.Need{Roles: people}}
	toReject     = right{Need: access.Need{Roles: people}} // Who may only suggest may reject only their own.
	toImport     = right{Need: access.Need{Roles: people, ChangesText: true}}
	toDecide     = right{Need: access.Need{Roles: people, ChangesText: true}}
	toShare      = right{Need: access.Need{Roles: people, OwnScope: true, ChangesText: true}, exact: true} // A share lets someone else change it.
	toUnshare    = right{Need: toShare.Need, shutsOut: true, exact: true}
	toReserve    = right{Need: access.Need{Roles: spenders}, exact: true}
	toRelease    = right{Need: access.Need{Roles: spenders, Administers: true}}
	toSetBudget  = right{Need: access.Need{Roles: administrators, Administers: true}, exact: true}
	toRestore    = right{Need: access.Need{Roles: administrators}}
	toErase      = right{Need: access.Need{Roles: administrators, Administers: true}, exact: true}
	toAdminister = right{Need: access.Need{Roles: administrators, EveryDoc: true, Administers: true}, exact: true}
	toBackUp     = right{Need: access.Need{Roles: []auth.Role{auth.Administrator, auth.Backup}, EveryDoc: true, Administers: true}}
	toShutOut    = right{Need: toAdminister.Need, shutsOut: true, exact: true}
	toRepair     = right{Need: toAdminister.Need, early: true, risky: true, exact: true}
)

func (r right) open() bool { return r.Roles == nil }

// shutsOthersOut leaves out signing out, which needs no right that could have ended.
func (r right) shutsOthersOut() bool { return r.shutsOut && !r.OnlyReads() }

// changes reports whether a request with this right and method may change something, and so needs a current list of revocations.
// What a reader may do changes nothing but their own place, and a repair must work without such a list.
func (r right) changes(method string) bool {
	reads := method == http.MethodGet || method == http.MethodHead || r.OnlyReads() && !r.ownPlace
	return !reads && !r.open() && !r.early && !r.shutsOut
}
