package node

// What the nodes of a site ask of each other for this package.
var (
	methodStaleness   = Declare(122, (*Runtime).stalenessHere)
	methodDescribe    = Declare(12, (*Node).describeHere)
	methodCommand     = Declare(13, (*Node).commandHere)
	methodHandOff     = Declare(15, (*Node).handOffHere)
	methodErased      = Declare(53, (*Node).erasedHere)
	methodOpenCopy    = Declare(140, (*Node).openCopyHere)
	methodCopyPage    = Declare(141, (*Node).copyPageHere)
	methodCloseCopy   = Declare(142, (*Node).closeCopyHere)
	methodFormat      = Declare(143, (*Node).formatHere)
	methodSetReadTime = Declare(144, (*Runtime).takeReadTime)
	methodPayload     = Declare(145, (*Node).payloadHere)
	methodReadSince   = Declare(146, (*Runtime).readSinceHere)
)

// IsUnknownCall reports whether a node of an earlier build has refused a call that it lacks.
func IsUnknownCall(err error) bool { return isCopyOf(err, ErrGarbled) }
