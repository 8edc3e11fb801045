package api

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/identity/access"
)

// spelledAsKnown gives a share the spelling of the one person or group that it can mean, among those that have signed in.
// A group is matched exactly, since a provider's names for two groups may differ only in their case.
func (s *server) spelledAsKnown(share access.Rule) (access.Rule, error) {
	typed := access.Subjects(share.Names, share.Groups)
	for _, earlier := range s.policy.Access().Find(share.Doc, share.ID) { // A retry must get the same terms.
		if slices.Equal(typed, access.Subjects(earlier.Names, earlier.Groups)) {
			share.Names, share.Groups = earlier.Names, earlier.Groups
			return share, nil
		}
	}
	spellings := map[string]access.Rule{}
	consider := func(names, groups []string) {
		if meant := share; slices.Equal(typed, access.Subjects(names, groups)) {
			meant.Names, meant.Groups = names, groups
			spellings[cmp.Or(slices.Concat(names, groups)...)] = meant
		}
	}
	for after := ""; ; {
		known, next, err := s.audit.Credentials(after, 1000)
		for _, c := range known {
			consider([]string{c.Name}, nil)
			for _, group := range c.Groups {
				consider(nil, []string{group})
			}
		}
		if err != nil || len(spellings) > 1 {
			return share, err
		}
		if after = next; next == "" {
			break
		}
	}
	for _, only := range spellings {
		share = only
	}
	return share, nil
}
