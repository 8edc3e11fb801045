package bench

import "quillmesh.dev/quillmesh/internal/identity/auth"

// An identity is who a writer or a reviewer is to the cluster.
type identity struct {
	prefix     string // that the credential demands of IDs
	credential string // empty for the run's own
}

// newIdentity issues a credential in a name, unless the run's own credential stands for everyone.
func (r *run) newIdentity(name string, role auth.Role) identity {
	if !r.credentialEach {
		return identity{prefix: r.prefix}
	}
	return identity{prefix: name + "/", credential: r.lab.Credential(name, role)}
}
