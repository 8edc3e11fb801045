# Code generated from /openapi.json by "make python-api". DO NOT EDIT.
"""The API's types, and a method for each call."""

from abc import ABC, abstractmethod
from typing import Any, NotRequired, TypedDict, cast

ListedDocument = TypedDict("ListedDocument", {
    "changed": NotRequired[str],
    "name": str,
    "title": NotRequired[str],
})

ListAnswer = TypedDict("ListAnswer", {
    "docs": list[ListedDocument],
    "next": NotRequired[str],
    "stale": bool,
})

ReadAnswer = TypedDict("ReadAnswer", {
    "length": int,
    "site": str,
    "stale": bool,
    "staleness_ms": int,
    "text": str,
    "version": str,
})

CreateAnswer = TypedDict("CreateAnswer", {
    "version": str,
})

Reply = TypedDict("Reply", {
    "agent": bool,
    "author": str,
    "external": bool,
    "from_file": bool,
    "id": str,
    "in_doubt": NotRequired[bool],
    "revision": int,
    "text": str,
    "time": str,
})

Thread = TypedDict("Thread", {
    "agent": bool,
    "author": str,
    "external": bool,
    "from": int,
    "from_file": bool,
    "id": str,
    "in_doubt": NotRequired[bool],
    "quote": str,
    "replies": list[Reply],
    "resolved": bool,
    "resolved_by": NotRequired[str],
    "revision": int,
    "text": str,
    "time": str,
    "to": int,
})

Heading = TypedDict("Heading", {
    "from": int,
    "label": NotRequired[str],
    "level": int,
    "title": str,
    "to": int,
})

ObjectView = TypedDict("ObjectView", {
    "at": int,
    "id": str,
    "kind": str,
    "label": NotRequired[str],
    "text": NotRequired[str],
})

Field = TypedDict("Field", {
    "from": int,
    "id": str,
    "kind": str,
    "target": NotRequired[str],
    "target_at": NotRequired[int],
    "to": int,
    "value": NotRequired[str],
})

ClauseParagraph = TypedDict("ClauseParagraph", {
    "from": int,
    "label": NotRequired[str],
    "notes": NotRequired[list[ObjectView]],
    "references": NotRequired[list[Field]],
    "text": str,
    "to": int,
})

SuggestedFormat = TypedDict("SuggestedFormat", {
    "from": int,
    "look": NotRequired[dict[str, Any]],
    "paragraph": NotRequired[dict[str, Any]],
    "to": int,
})

InPart = TypedDict("InPart", {
    "at": int,
    "id": str,
    "text": str,
})

SuggestedObject = TypedDict("SuggestedObject", {
    "change": str,
    "id": str,
    "kind": str,
    "text": NotRequired[str],
})

Beneath = TypedDict("Beneath", {
    "at": int,
    "id": str,
    "old": str,
})

SliceParagraph = TypedDict("SliceParagraph", {
    "ids": NotRequired[list[str]],
    "like": NotRequired[str],
    "props": NotRequired[dict[str, Any]],
})

SliceObject = TypedDict("SliceObject", {
    "at": int,
    "holds": NotRequired[dict[str, Any]],
    "id": str,
    "order": NotRequired[int],
    "side": str,
    "unsure_by": NotRequired[str],
})

SliceRun = TypedDict("SliceRun", {
    "length": int,
    "look": NotRequired[dict[str, Any]],
})

Slice = TypedDict("Slice", {
    "document": str,
    "kinds": NotRequired[dict[str, Any]],
    "last": NotRequired[SliceParagraph],
    "objects": NotRequired[list[SliceObject]],
    "paragraphs": NotRequired[list[SliceParagraph]],
    "runs": NotRequired[list[SliceRun]],
    "text": str,
})

SuggestedPatch = TypedDict("SuggestedPatch", {
    "at": int,
    "labels": NotRequired[list[str]],
    "new": str,
    "old": str,
    "slice": NotRequired[Slice],
})

Suggestion = TypedDict("Suggestion", {
    "agent": bool,
    "author": str,
    "cut": NotRequired[bool],
    "formats": NotRequired[list[SuggestedFormat]],
    "id": str,
    "in": NotRequired[InPart],
    "objects": NotRequired[list[SuggestedObject]],
    "on": NotRequired[Beneath],
    "part": NotRequired[str],
    "patches": list[SuggestedPatch],
    "reason": str,
    "state": str,
    "theirs": NotRequired[bool],
    "time": str,
    "untracked": NotRequired[bool],
})

ClauseAnswer = TypedDict("ClauseAnswer", {
    "comments": list[Thread],
    "from": int,
    "headings": list[Heading],
    "length": int,
    "more": NotRequired[bool],
    "next": NotRequired[int],
    "number": NotRequired[str],
    "paragraphs": list[ClauseParagraph],
    "stale": bool,
    "staleness_ms": int,
    "suggestions": list[Suggestion],
    "to": int,
    "version": str,
})

CommentsAnswer = TypedDict("CommentsAnswer", {
    "comments": list[Thread],
    "next": NotRequired[str],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

CommentAnswer = TypedDict("CommentAnswer", {
    "duplicate": bool,
    "id": str,
    "version": str,
})

ResolvedAnswer = TypedDict("ResolvedAnswer", {
    "resolved": bool,
    "version": str,
})

Rival = TypedDict("Rival", {
    "author": str,
    "deleted": NotRequired[str],
    "id": str,
    "scattered": NotRequired[bool],
    "text": str,
})

ConflictWording = TypedDict("ConflictWording", {
    "author": str,
    "text": str,
})

Conflict = TypedDict("Conflict", {
    "before": NotRequired[str],
    "cut": NotRequired[bool],
    "from": int,
    "id": str,
    "original": str,
    "rivals": list[Rival],
    "to": int,
    "wordings": list[ConflictWording],
})

ConflictsAnswer = TypedDict("ConflictsAnswer", {
    "conflicts": list[Conflict],
    "next": NotRequired[str],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

Copy = TypedDict("Copy", {
    "from": int,
    "to": int,
    "version": str,
})

EditPatch = TypedDict("EditPatch", {
    "at": int,
    "copy": NotRequired[Copy],
    "delete": NotRequired[int],
    "insert": NotRequired[str],
})

Wording = TypedDict("Wording", {
    "from": int,
    "text": str,
    "to": int,
})

AckAnswer = TypedDict("AckAnswer", {
    "current": NotRequired[Wording],
    "day": NotRequired[str],
    "duplicate": bool,
    "id": str,
    "overlap": NotRequired[bool],
    "owner": NotRequired[str],
    "state": str,
    "to_check": NotRequired[int],
    "tokens": NotRequired[int],
    "version": str,
})

HistoryPatch = TypedDict("HistoryPatch", {
    "deleted": str,
    "inserted": str,
})

HistoryEntry = TypedDict("HistoryEntry", {
    "agent": bool,
    "author": str,
    "decided_by": NotRequired[str],
    "edits": NotRequired[int],
    "formatting": NotRequired[bool],
    "id": str,
    "patches": list[HistoryPatch],
    "reason": NotRequired[str],
    "rejection": NotRequired[str],
    "since": NotRequired[str],
    "state": str,
    "time": str,
    "tokens": int,
    "truncated": NotRequired[bool],
    "version": str,
})

HistoryAnswer = TypedDict("HistoryAnswer", {
    "entries": list[HistoryEntry],
    "next": NotRequired[str],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

OutlineAnswer = TypedDict("OutlineAnswer", {
    "headings": list[Heading],
    "length": int,
    "next": NotRequired[int],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

ReserveAnswer = TypedDict("ReserveAnswer", {
    "day": str,
    "expires": str,
    "id": str,
    "reservation": str,
    "site": str,
    "tokens": int,
})

Match = TypedDict("Match", {
    "after": str,
    "before": str,
    "from": int,
    "heading": NotRequired[str],
    "label": NotRequired[str],
    "text": str,
    "to": int,
})

SearchAnswer = TypedDict("SearchAnswer", {
    "length": int,
    "matches": list[Match],
    "next": NotRequired[int],
    "stale": bool,
    "staleness_ms": int,
    "total": int,
    "version": str,
})

SuggestionsAnswer = TypedDict("SuggestionsAnswer", {
    "next": NotRequired[str],
    "stale": bool,
    "staleness_ms": int,
    "suggestions": list[Suggestion],
    "version": str,
})

DecisionAnswer = TypedDict("DecisionAnswer", {
    "state": str,
    "version": str,
})

ItemToCheck = TypedDict("ItemToCheck", {
    "at": NotRequired[int],
    "edit": str,
    "id": str,
    "kind": str,
    "reason": str,
    "rivals": NotRequired[list[str]],
    "state": str,
    "target_at": NotRequired[int],
    "text": str,
    "to": NotRequired[int],
    "value": NotRequired[str],
})

ToCheckAnswer = TypedDict("ToCheckAnswer", {
    "items": list[ItemToCheck],
    "next": NotRequired[str],
    "stale": bool,
    "staleness_ms": int,
    "version": str,
})

MeAnswer = TypedDict("MeAnswer", {
    "author": NotRequired[str],
    "docs": list[str],
    "groups": NotRequired[list[str]],
    "may_edit": NotRequired[bool],
    "name": str,
    "real_name": NotRequired[str],
    "role": str,
    "secure": bool,
    "suggest_only": NotRequired[bool],
})

PoolAnswer = TypedDict("PoolAnswer", {
    "day": str,
    "held": int,
    "limit": int,
    "overrun": NotRequired[int],
    "owed": NotRequired[int],
    "spent": int,
    "stale": bool,
    "unrecovered": NotRequired[int],
})


class Calls(ABC):
    @abstractmethod
    def _call(
        self, method: str, route: str, path: dict[str, str], query: dict[str, Any], body: dict[str, Any]
    ) -> object: ...

    def list_documents(
        self,
        *,
        after: str | None = None,
        limit: int | None = None,
        q: str | None = None,
        fresh: bool | None = None,
    ) -> ListAnswer:
        """List or search documents, in pages."""
        return cast(ListAnswer, self._call(
            "GET", "/v1/docs", {},
            query={"after": after, "limit": limit, "q": q, "fresh": fresh},
            body={},
        ))

    def read(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        local: bool | None = None,
    ) -> ReadAnswer:
        """Read a document, or a range of it."""
        return cast(ReadAnswer, self._call(
            "GET", "/v1/docs/{doc}", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "local": local},
            body={},
        ))

    def create_document(
        self,
        doc: str,
    ) -> CreateAnswer:
        """Create an empty document, unless it exists."""
        return cast(CreateAnswer, self._call(
            "PUT", "/v1/docs/{doc}", {"doc": doc},
            query={},
            body={},
        ))

    def read_clause(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        number: str | None = None,
        around: int | None = None,
    ) -> ClauseAnswer:
        """Read a clause with its numbers, notes, comments and pending changes."""
        return cast(ClauseAnswer, self._call(
            "GET", "/v1/docs/{doc}/clause", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "number": number, "around": around},
            body={},
        ))

    def list_comments(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        limit: int | None = None,
    ) -> CommentsAnswer:
        """List comments with their replies, in pages."""
        return cast(CommentsAnswer, self._call(
            "GET", "/v1/docs/{doc}/comments", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "limit": limit},
            body={},
        ))

    def comment(
        self,
        doc: str,
        *,
        author: str | None = None,
        base: str | None = None,
        external: bool | None = None,
        from_: int | None = None,
        id: str | None = None,
        reply_to: str | None = None,
        text: str,
        to: int | None = None,
    ) -> CommentAnswer:
        """Comment on a range, or reply to a comment, exactly once."""
        return cast(CommentAnswer, self._call(
            "POST", "/v1/docs/{doc}/comments", {"doc": doc},
            query={},
            body={"author": author, "base": base, "external": external, "from": from_, "id": id, "reply_to": reply_to, "text": text, "to": to},
        ))

    def resolve(
        self,
        doc: str,
        id: str,
        *,
        key: str | None = None,
        author: str | None = None,
    ) -> ResolvedAnswer:
        """Mark a comment as dealt with."""
        return cast(ResolvedAnswer, self._call(
            "POST", "/v1/docs/{doc}/comments/{id}/resolve", {"doc": doc, "id": id},
            query={"key": key, "author": author},
            body={},
        ))

    def list_conflicts(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        limit: int | None = None,
    ) -> ConflictsAnswer:
        """List the conflicts that nobody has settled, in pages."""
        return cast(ConflictsAnswer, self._call(
            "GET", "/v1/docs/{doc}/conflicts", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "limit": limit},
            body={},
        ))

    def edit(
        self,
        doc: str,
        *,
        author: str | None = None,
        base: str,
        compared: bool | None = None,
        id: str | None = None,
        mode: str | None = None,
        patches: list[EditPatch],
        reason: str | None = None,
        reservation: str | None = None,
        tokens: int | None = None,
    ) -> AckAnswer:
        """Edit a document, exactly once."""
        return cast(AckAnswer, self._call(
            "POST", "/v1/docs/{doc}/edits", {"doc": doc},
            query={},
            body={"author": author, "base": base, "compared": compared, "id": id, "mode": mode, "patches": patches, "reason": reason, "reservation": reservation, "tokens": tokens},
        ))

    def list_history(
        self,
        doc: str,
        *,
        author: str | None = None,
        from_: int | None = None,
        to: int | None = None,
        at: str | None = None,
        suggestions: bool | None = None,
        runs: bool | None = None,
        after: str | None = None,
        fresh: bool | None = None,
        limit: int | None = None,
    ) -> HistoryAnswer:
        """List changes, newest first and in pages, by author or by range."""
        return cast(HistoryAnswer, self._call(
            "GET", "/v1/docs/{doc}/history", {"doc": doc},
            query={"author": author, "from": from_, "to": to, "at": at, "suggestions": suggestions, "runs": runs, "after": after, "fresh": fresh, "limit": limit},
            body={},
        ))

    def outline(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        depth: int | None = None,
        limit: int | None = None,
    ) -> OutlineAnswer:
        """List headings."""
        return cast(OutlineAnswer, self._call(
            "GET", "/v1/docs/{doc}/outline", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "depth": depth, "limit": limit},
            body={},
        ))

    def replace(
        self,
        doc: str,
        *,
        author: str | None = None,
        base: str,
        from_: int | None = None,
        id: str | None = None,
        mode: str | None = None,
        new: str,
        old: str,
        reason: str | None = None,
        reservation: str | None = None,
        to: int | None = None,
        tokens: int | None = None,
    ) -> AckAnswer:
        """Edit by quotation, exactly once."""
        return cast(AckAnswer, self._call(
            "POST", "/v1/docs/{doc}/replace", {"doc": doc},
            query={},
            body={"author": author, "base": base, "from": from_, "id": id, "mode": mode, "new": new, "old": old, "reason": reason, "reservation": reservation, "to": to, "tokens": tokens},
        ))

    def reserve(
        self,
        doc: str,
        *,
        id: str | None = None,
        tokens: int,
        ttl_ms: int | None = None,
    ) -> ReserveAnswer:
        """Hold tokens for a coming edit."""
        return cast(ReserveAnswer, self._call(
            "POST", "/v1/docs/{doc}/reservations", {"doc": doc},
            query={},
            body={"id": id, "tokens": tokens, "ttl_ms": ttl_ms},
        ))

    def release(
        self,
        doc: str,
        reservation: str,
    ) -> None:
        """Return a hold to the pool."""
        return cast(None, self._call(
            "DELETE", "/v1/docs/{doc}/reservations/{reservation}", {"doc": doc, "reservation": reservation},
            query={},
            body={},
        ))

    def search(
        self,
        doc: str,
        q: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        case: bool | None = None,
        limit: int | None = None,
        context: int | None = None,
    ) -> SearchAnswer:
        """Find words."""
        return cast(SearchAnswer, self._call(
            "GET", "/v1/docs/{doc}/search", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "q": q, "case": case, "limit": limit, "context": context},
            body={},
        ))

    def list_suggestions(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        limit: int | None = None,
        author: str | None = None,
        open: bool | None = None,
        untracked: bool | None = None,
        words: str | None = None,
    ) -> SuggestionsAnswer:
        """List the undecided suggestions, in pages."""
        return cast(SuggestionsAnswer, self._call(
            "GET", "/v1/docs/{doc}/suggestions", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "limit": limit, "author": author, "open": open, "untracked": untracked, "words": words},
            body={},
        ))

    def accept(
        self,
        doc: str,
        id: str,
        *,
        author: str | None = None,
    ) -> DecisionAnswer:
        """Accept a suggestion, at most once."""
        return cast(DecisionAnswer, self._call(
            "POST", "/v1/docs/{doc}/suggestions/{id}/accept", {"doc": doc, "id": id},
            query={"author": author},
            body={},
        ))

    def reject(
        self,
        doc: str,
        id: str,
        *,
        author: str | None = None,
        reason: str | None = None,
    ) -> DecisionAnswer:
        """Reject a suggestion."""
        return cast(DecisionAnswer, self._call(
            "POST", "/v1/docs/{doc}/suggestions/{id}/reject", {"doc": doc, "id": id},
            query={"author": author},
            body={"reason": reason},
        ))

    def list_to_check(
        self,
        doc: str,
        *,
        from_: int | None = None,
        to: int | None = None,
        after: str | None = None,
        at: str | None = None,
        fresh: bool | None = None,
        limit: int | None = None,
    ) -> ToCheckAnswer:
        """List what edits have left unsure of its place or without one, in pages."""
        return cast(ToCheckAnswer, self._call(
            "GET", "/v1/docs/{doc}/to-check", {"doc": doc},
            query={"from": from_, "to": to, "after": after, "at": at, "fresh": fresh, "limit": limit},
            body={},
        ))

    def me(
        self,
        *,
        doc: str | None = None,
    ) -> MeAnswer:
        """Say whom the node takes the caller for."""
        return cast(MeAnswer, self._call(
            "GET", "/v1/me", {},
            query={"doc": doc},
            body={},
        ))

    def pool(
        self,
        *,
        day: str | None = None,
    ) -> PoolAnswer:
        """Show one day of the pool."""
        return cast(PoolAnswer, self._call(
            "GET", "/v1/pool", {},
            query={"day": day},
            body={},
        ))
