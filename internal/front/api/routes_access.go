package api

import "quillmesh.dev/quillmesh/internal/identity/signon"

func (s *server) accessRoutes() []route {
	return []route{
		{"GET /v1/docs/{doc}/shares", toRead, unaudited, byPolicy, s.shares, "listShares", "List a document's shares, in pages", rulesParameters, nil, sharesAnswer{}},
		{"PUT /v1/docs/{doc}/shares/{id}", toShare, "share", unmarked, s.share, "share", "Share a document with a name or a group", []parameter{keyParameter}, shareRequest{}, nil},
		{"DELETE /v1/docs/{doc}/shares/{id}", toUnshare, "unshare", unmarked, s.liftRule, "unshare", "End a share, for good", fenceParameters, nil, nil},
		{"GET /v1/admin/walls", toAdminister, unaudited, byPolicy, s.walls, "listWalls", "List the ethical walls, in pages", rulesParameters, nil, wallsAnswer{}},
		{"PUT /v1/admin/walls/{id}", toShutOut, "raise_wall", unmarked, s.raiseWall, "raiseWall", "Keep names and groups out of a matter", []parameter{hereParameter, keyParameter}, wallRequest{}, spreadAnswer{}},
		{"DELETE /v1/admin/walls/{id}", toAdminister, "lift_wall", unmarked, s.liftRule, "liftWall", "Lift a wall, for good", fenceParameters, nil, nil},
		{"GET /v1/sign-in", toNothing, unaudited, unmarked, s.offersSignOn, "offersSignOn", "Say whether the cluster has single sign-on", nil, nil, signOnAnswer{}},
		{"POST /v1/sign-in", toNothing, unaudited, unmarked, s.beginSignIn, "beginSignIn", "Begin single sign-on", nil, beginSignInRequest{}, beginSignInAnswer{}},
		{"POST /v1/sign-in/finish", toNothing, "sign_in", unmarked, s.finishSignIn, "finishSignIn", "Exchange the provider's code for a credential", nil, signon.Return{}, signInAnswer{}},
		{"POST /v1/sign-out", toSignOut, "sign_out", unmarked, s.signOut, "signOut", "End a credential from single sign-on, at every site", nil, nil, nil},
		{"GET /v1/me", toRead, unaudited, unmarked, s.me, "me", "Say whom the node takes the caller for", meParameters, nil, meAnswer{}},
	}
}
